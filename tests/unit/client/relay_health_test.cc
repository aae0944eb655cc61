// Relays that fail, stall, delay or drop, and home links that only look like that.
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using Datagram = testing::MemoryNetwork::Datagram;

class RelayHealthTest : public CallFixture {
 protected:
  RelayHealthTest() {
    testing::MemoryNetwork::Port& timer = network_.bind(SocketAddress::from_ipv4(1, 1));
    timer.get_next_deadline = [this] {
      return delayed_datagrams_.empty() ? kNever : delayed_datagrams_.begin()->first;
    };
    timer.handle_timeout = [this, route_datagram = network_.filter] {
      const Datagram datagram = delayed_datagrams_.extract(delayed_datagrams_.begin()).mapped();
      if (route_datagram(datagram)) network_.deliver_after(network_.delay, datagram);
    };
    network_.filter = [this, route_datagram = network_.filter](const Datagram& datagram) {
      const std::optional<Duration> delay = get_added_delay_ ? get_added_delay_(datagram) : 0ns;
      if (delay > 0ns) delayed_datagrams_.emplace(now() + *delay, datagram);
      return delay == 0ns && route_datagram(datagram);
    };
  }

  // Starts four participants, two of them in the first site, and returns the relay of those two.
  Relay& start_members(double video_rate = 600e3) {
    add_participants(4, 3);
    start_call({video_rate});
    run_for(random_.draw_duration(0ms, 100ms));
    directory_port_->is_stopped = true;
    for (Participant& participant : participants_) participant.keyframe_request_count = 0;
    return get_primary();
  }

  Relay& get_primary() { return get_relay(participants_[0].core.get_relays().primary); }

  size_t count_clients(const Relay& relay) {
    return std::ranges::count_if(participants_, [&](const Participant& participant) {
      return participant.core.get_relays().primary == to_integer(relay.id);
    });
  }

  static bool is_exchanged_with(const Datagram& datagram, const SocketAddress& host) {
    return datagram.source.ip == host.ip || datagram.destination.ip == host.ip;
  }

  // Holds the datagrams of `host` for the first `stall_duration` of each `period`.
  void stall_host(const SocketAddress& host, Duration stall_duration, Duration period) {
    get_added_delay_ = [=, this, start_time = now()](const Datagram& datagram) {
      return is_exchanged_with(datagram, host)
                 ? std::max(0ns, stall_duration - (now() - start_time) % period)
                 : 0ns;
    };
  }

  // Makes `relay` ask its members of the call to move.
  void move_call(const Relay& relay, RelayId target) {
    const CallId call{participants_[0].core.get_roster().call_id};
    relay::LoadTable& table = *relay.group->get_load_table();
    table.set_neighbor_load(target, 0);
    for (const Duration age : {100ms, 0ms}) table.set_utilization(now() - age, 1, 0);
    table.select_offers(now(), {.demand_ratio = 1.01}, {{call, 2}, {CallId{1}, 1}, {CallId{2}, 1}},
                        {{{target, true}}});
    table.handle_answer(now(), target, call, /*is_accepted=*/true);
    relay.core->set_load(now(), {});
  }

  void expect_no_loss() {
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
    EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
    for (const Participant& participant : participants_)
      EXPECT_EQ(participant.keyframe_request_count, 0);
  }

  void expect_audio_gap_below(Duration limit) {
    const double gap_ms = to_milliseconds(summarize_worst(kAudio).longest_gap);
    RecordProperty("audio_gap_ms", static_cast<int>(gap_ms));
    EXPECT_LT(gap_ms, to_milliseconds(limit));
  }

  void expect_departure_and_return(const Relay& relay, Duration departure_time) {
    window_start_ = now();
    run_for(departure_time);
    for (int second = 0; second < 20; ++second) {
      ASSERT_EQ(count_clients(relay), 0) << "after " << second << " s";
      run_for(1s);
    }
    get_added_delay_ = nullptr;
    run_for(65s);
    EXPECT_EQ(count_clients(relay), 2);
    window_end_ = now() - 1s;
  }

  // Returns nothing to drop the datagram.
  std::function<std::optional<Duration>(const Datagram&)> get_added_delay_;

  void expect_reattachment(const std::function<bool(uint16_t)>& changes_address) {
    cluster::ClusterConfig config = cluster_.config;
    for (cluster::RelayNode& node : config.relays) {
      if (!changes_address(to_integer(node.id))) continue;
      node.client_address.advertised.port += 7;
      get_relay(to_integer(node.id)).client_port->address = node.client_address.advertised;
    }
    const auto topology = std::make_shared<topology::Topology>(config);
    for (Participant& participant : participants_) participant.core.set_topology(now(), topology);
    run_for(6s);
    for (Participant& participant : participants_) participant.start_media({});
    run_for(1s);
    measure_for(1s);
    EXPECT_EQ(participants_[0].transport.mode, TransportMode::kRelay);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  }

 private:
  std::multimap<TimePoint, Datagram> delayed_datagrams_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RelayHealthTest, ::testing::Range(1, 6));

TEST_P(RelayHealthTest, JoinCausesNoFailover) {
  add_participants(2, 2);
  start_call({600e3});
  for (size_t site = 0; site < 3; ++site) {
    add_participant(site).core.join(now());
    run_for(2s);
  }
  for (const Relay& relay : relays_)
    EXPECT_EQ(relay.core->get_telemetry().take_snapshot(now()).failovers.size(), 0);
}

TEST_P(RelayHealthTest, KilledRelayLosesNoPacket) {
  kill_relay(start_members());
  measure_for(2s);
  expect_no_loss();
  expect_audio_gap_below(100ms + 2 * site_delay_ + 4 * kHomeDelay);
}

TEST_P(RelayHealthTest, AudioBeforeAMuteIsReplayed) {
  Relay& relay = start_members();
  Participant& speaker = participants_[0];
  // A receiver that restricts video declines every track id that it does not know as video.
  participants_[2].core.set_video_preference(now(), speaker.core.get_identity(),
                                             {.is_enabled = false});
  run_for(500ms);
  kill_relay(relay);
  run_for(40ms);
  speaker.core.set_track_muted(now(), kAudio, true);
  run_for(1s);
  for (const size_t index : {1, 2}) {
    EXPECT_EQ(participants_[index].get_flow(speaker, kAudio).next_sequence,
              speaker.send_times[kAudio].size());
  }
}

TEST_P(RelayHealthTest, AudioOnTwoPathsHasNoGap) {
  audio_duplication_ = AudioDuplication::kAlways;
  kill_relay(start_members());
  measure_for(2s);
  expect_no_loss();
  expect_audio_gap_below(50ms);
}

TEST_P(RelayHealthTest, TwoPathsAreDisjointBetweenMembersOnEachOthersBackup) {
  audio_duplication_ = AudioDuplication::kAlways;
  add_participants(2, 1);
  start_call({});
  Relay& first_relay = get_primary();
  get_added_delay_ = [&](const Datagram& datagram) -> std::optional<Duration> {
    const bool is_blocked = is_exchanged_with(datagram, first_relay.client_port->address) &&
                            is_exchanged_with(datagram, participants_[0].port.address);
    return is_blocked ? std::nullopt : std::optional(0ns);
  };
  run_for(1s);
  get_added_delay_ = nullptr;
  run_for(2s);
  ASSERT_EQ(count_clients(first_relay), 1);
  kill_relay(GetParam() % 2 == 0 ? first_relay : get_primary());
  measure_for(2s);
  expect_audio_gap_below(50ms);
}

TEST_P(RelayHealthTest, SiteLossCosts600MillisecondsAndNoDatagramStorm) {
  add_participants(8, 2);
  start_call({});
  const size_t& datagram_count = participants_[0].port.datagram_count;
  size_t initial_count = datagram_count;
  run_for(1s);
  const size_t usual_count = datagram_count - std::exchange(initial_count, datagram_count);
  kill_site(0);
  window_start_ = now();
  run_for(1s);
  RecordProperty("datagram_percent",
                 static_cast<int>(100 * (datagram_count - initial_count) / usual_count));
  EXPECT_LT(datagram_count - initial_count, 2 * usual_count);
  window_end_ = now();
  expect_audio_gap_below(600ms);
}

TEST_P(RelayHealthTest, StallingRelayLosesItsClientsUntilItRecovers) {
  const Relay& relay = start_members();
  stall_host(relay.client_port->address, 130ms, 150ms);
  expect_departure_and_return(relay, 1s);
  expect_no_loss();
}

TEST_P(RelayHealthTest, DelayingRelayLosesItsClientsUntilItRecovers) {
  const Relay& relay = start_members();
  get_added_delay_ = [&, start_time = now()](const Datagram& datagram) {
    return datagram.destination.ip == relay.client_port->address.ip
               ? std::min<Duration>((now() - start_time) / 4, 200ms)
               : 0ns;
  };
  expect_departure_and_return(relay, 1s);
  expect_no_loss();
}

TEST_P(RelayHealthTest, LossyRelayLosesItsClients) {
  const Relay& relay = start_members(1.5e6);
  get_added_delay_ = [&](const Datagram& datagram) {
    const bool is_lost =
        datagram.destination == relay.client_port->address && random_.draw_below(100) < 40;
    return is_lost ? std::nullopt : std::optional(0ns);
  };
  run_for(2s);
  EXPECT_EQ(count_clients(relay), 0);
}

TEST_P(RelayHealthTest, ClientsStayWhenEveryRelayIsSlow) {
  const Relay& relay = start_members();
  get_added_delay_ = [&, start_time = now()](const Datagram& datagram) {
    const bool is_for_relay = std::ranges::any_of(relays_, [&](const Relay& other) {
      return datagram.destination == other.client_port->address;
    });
    return is_for_relay ? std::min<Duration>((now() - start_time) / 10, 120ms) : 0ns;
  };
  for (int index = 0; index < 100; ++index) {
    run_for(200ms);
    ASSERT_EQ(count_clients(relay), 2);
  }
}

TEST_P(RelayHealthTest, MovedCallLosesNothingStaysAndIsFollowedByAJoiner) {
  const Relay& relay = start_members();
  directory_port_->is_stopped = false;
  // Odd seeds move the call within its site, and even ones to a relay that the clients are not
  // attached to.
  const RelaySelection relays = participants_[0].core.get_relays();
  const RelayId target = get_relay(GetParam() % 2 == 1 ? relays.backup : 6).id;
  move_call(relay, target);
  measure_for(30s);
  expect_no_loss();
  add_participant(0).core.join(now());
  run_for(2s);
  EXPECT_EQ(count_clients(relay), 0);
  for (const size_t index : {0, 3, 4})
    EXPECT_EQ(participants_[index].core.get_relays().primary, to_integer(target));
}

TEST_P(RelayHealthTest, RelayThatDiesAsItsClientsLeaveLosesNoPacket) {
  Relay& relay = start_members();
  move_call(relay, get_relay(participants_[0].core.get_relays().backup).id);
  // The request to move is on its way.
  run_for(kHomeDelay);
  kill_relay(relay);
  measure_for(2s);
  expect_no_loss();
  expect_audio_gap_below(100ms + 2 * site_delay_ + 4 * kHomeDelay);
}

TEST_P(RelayHealthTest, CallMovesToADistantStandbyAtOnceAndLosesNothing) {
  site_delay_ = 170ms;
  start_members();
  run_for(10s);
  for (Participant& participant : participants_) participant.keyframe_request_count = 0;
  const Relay& relay = get_primary();
  const uint16_t target = participants_[0].core.get_relays().remote.value();
  window_start_ = now();
  move_call(relay, RelayId{target});
  run_for(50ms);
  EXPECT_EQ(count_clients(relay), 0);
  run_for(5s);
  window_end_ = now() - 1s;
  EXPECT_EQ(participants_[0].core.get_relays().primary, target);
  expect_no_loss();
}

TEST_P(RelayHealthTest, MovedCallIgnoresWhatItsNewRelayAskedOfItsOwnMembers) {
  const Relay& relay = start_members();
  const Relay& target = get_relay(participants_[0].core.get_relays().remote);
  const Relay& sibling = get_relay(participants_[0].core.get_relays().backup);
  move_call(target, sibling.id);
  run_for(2s);
  move_call(relay, target.id);
  run_for(2s);
  EXPECT_EQ(&get_primary(), &target);
}

TEST_P(RelayHealthTest, BackloggedRelayLosesItsClientsToASiblingButNotToAnotherSite) {
  Relay& relay = start_members();
  Relay& sibling = get_relay(participants_[0].core.get_relays().backup);
  site_delay_ = 5ms;
  relay.backlog = 20ms;
  run_for(2s);
  EXPECT_EQ(count_clients(sibling), 2);
  kill_relay(sibling);
  run_for(11s);
  for (int second = 0; second < 10; ++second) {
    ASSERT_EQ(count_clients(relay), 2) << "after " << second << " s";
    run_for(1s);
  }
}

TEST_P(RelayHealthTest, LossyHomeLinkMovesNobody) {
  const Relay& relay = start_members();
  get_added_delay_ = [&](const Datagram& datagram) {
    const bool is_lost =
        is_exchanged_with(datagram, participants_[0].port.address) && random_.draw_below(100) < 15;
    return is_lost ? std::nullopt : std::optional(0ns);
  };
  for (int index = 0; index < 50; ++index) {
    run_for(200ms);
    ASSERT_EQ(count_clients(relay), 2);
  }
}

TEST_P(RelayHealthTest, StallingHomeLinkLosesNothingAndStaysBelowThreeMegabits) {
  const Relay& relay = start_members(1.5e6);
  const testing::MemoryNetwork::Port& port = participants_[0].port;
  stall_host(port.address, 110ms, 700ms);
  window_start_ = now();
  for (int second = 0; second < 10; ++second) {
    const size_t initial_size = port.sent_size;
    run_for(1s);
    EXPECT_LT((port.sent_size - initial_size) * 8, 2.8e6);
    EXPECT_EQ(count_clients(relay), 2);
  }
  window_end_ = now() - 1s;
  expect_no_loss();
}

TEST_P(RelayHealthTest, HomeLinkOutageKeepsThePrimary) {
  const Relay& relay = start_members();
  stall_host(participants_[0].port.address, 400ms, 1h);
  run_for(1s);
  EXPECT_EQ(count_clients(relay), 2);
}

TEST_P(RelayHealthTest, FirstSpeakerIsHeardAfterAnUnnoticedPartition) {
  site_delay_ = 45ms + 29ms * (GetParam() - 1);
  add_participants(3, 3);
  join_all();
  for (Participant& participant : participants_)
    participant.core.publish_track(now(), {TrackKind::kAudio});
  for (Participant& speaker : participants_) {
    run_for(30s);
    const SocketAddress host = get_primary().client_port->address;
    const SocketAddress sibling =
        get_relay(participants_[0].core.get_relays().backup).client_port->address;
    get_added_delay_ = [&](const Datagram& datagram) {
      const bool is_cut = is_exchanged_with(datagram, host) &&
                          (is_exchanged_with(datagram, sibling) ||
                           is_exchanged_with(datagram, participants_[0].port.address));
      return is_cut ? std::nullopt : std::optional(0ns);
    };
    run_for(random_.draw_duration(0ms, 500ms));
    for (int index = 0; index < 150; ++index) {
      speaker.send_packet(kAudio, 100);
      run_for(20ms);
    }
    get_added_delay_ = nullptr;
    window_start_ = now() - 3s + site_delay_;
    window_end_ = now();
    for (Participant& receiver : participants_) {
      if (&receiver == &speaker) continue;
      EXPECT_LT(to_milliseconds(summarize_flow(speaker, receiver, kAudio).longest_gap), 100);
    }
  }
}

TEST_P(RelayHealthTest, ReattachesInThreeSitesWhenAllRelaysChangeTheirAddresses) {
  for (size_t site = 0; site < 3; ++site) add_participant(site, {}, /*has_site_hint=*/false);
  join_all();
  expect_reattachment([](uint16_t /*relay*/) { return true; });
}

TEST_P(RelayHealthTest, ReattachesWhenSurplusRelaysChangeTheirAddresses) {
  for (int index = 0; index < 2; ++index) add_participant(0, {}, /*has_site_hint=*/false);
  join_all();
  const RelaySelection relays = participants_[0].core.get_relays();
  expect_reattachment([&](uint16_t id) {
    return id != relays.primary && id != relays.backup && id != relays.remote;
  });
}

}  // namespace
}  // namespace listcast::client
