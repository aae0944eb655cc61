#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class FailoverTest : public CallFixture {
 protected:
  // Starts four participants, two of them in the first site, and takes the directory away.
  void start_without_directory() {
    add_participants(4, 3);
    start_call({300e3});
    directory_port_->is_stopped = true;
  }

  Relay& get_primary() { return get_relay(participants_[0].core.get_relays().primary); }

  void expect_gaps_below(Duration limit) {
    measure_for(2s);
    EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), to_milliseconds(limit));
    EXPECT_LT(to_milliseconds(summarize_worst(kVideo).longest_gap), to_milliseconds(limit));
  }

  void expect_no_loss(Duration duration) {
    measure_for(duration);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
    EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, ::testing::Range(1, 4));

TEST_P(FailoverTest, RelayFailureCostsAtMost300MillisecondsAndReturnLosesNothing) {
  start_without_directory();
  Relay& primary = get_primary();
  kill_relay(primary);
  expect_gaps_below(300ms + 2 * site_delay_);
  start_relay(primary);
  expect_no_loss(16s);
  EXPECT_EQ(&get_primary(), &primary);
}

TEST_P(FailoverTest, SiteFailureAt340MillisecondRoundTrips) {
  site_delay_ = 170ms;
  start_without_directory();
  kill_site(0);
  expect_gaps_below(1s);
  expect_no_loss(1s);
  start_relay(relays_[0]);
  start_relay(relays_[1]);
  expect_no_loss(10s);
  EXPECT_LE(participants_[0].core.get_relays().primary, 2);
}

TEST_P(FailoverTest, SiteFailureLosesNoAudioAndItsReplayNeedsNoRequest) {
  start_without_directory();
  kill_site(0);
  measure_for(2s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap),
            to_milliseconds(300ms + 2 * site_delay_));
}

TEST_P(FailoverTest, ReturnWaitsAfterALongSiteOutage) {
  start_without_directory();
  kill_site(0);
  run_for(11s);
  start_relay(relays_[0]);
  start_relay(relays_[1]);
  run_for(5s);
  EXPECT_GT(participants_[0].core.get_relays().primary, 2);
  run_for(10s);
  EXPECT_LE(participants_[0].core.get_relays().primary, 2);
}

TEST_P(FailoverTest, SurvivesConsecutiveFailuresDownToOneRelay) {
  start_without_directory();
  for (size_t failure = 1; failure < relays_.size(); ++failure) {
    kill_relay(get_primary());
    expect_gaps_below(1s);
  }
  expect_no_loss(1s);
}

class LargeSiteTest : public CallFixture {
 protected:
  LargeSiteTest() : CallFixture(3, 8) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, LargeSiteTest, ::testing::Values(1));

TEST_P(LargeSiteTest, SurvivesConsecutiveFailuresDownToOneRelay) {
  for (int index = 0; index < 2; ++index) add_participant(0, {.can_share_address = false});
  start_call({});
  for (size_t failure_count = 1; failure_count < relays_.size(); ++failure_count) {
    kill_relay(get_relay(participants_[0].core.get_relays().primary));
    measure_for(2s);
    ASSERT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000) << failure_count;
  }
}

TEST_P(FailoverTest, LossDuringAnOutageDoesNotLimitTheUplinkAfterTheReturn) {
  start_without_directory();
  const testing::MemoryNetwork::Port& primary_port = *get_primary().client_port;
  for (const bool is_stopped : {true, false}) {
    relays_[0].client_port->is_stopped = relays_[1].client_port->is_stopped = is_stopped;
    run_for(3s);
  }
  ASSERT_EQ(get_primary().client_port, &primary_port);
  EXPECT_EQ(participants_[0].core.get_statistics().uplink_estimate_bps, std::nullopt);
}

TEST_P(FailoverTest, QuickRestart) {
  start_without_directory();
  start_relay(get_primary());
  expect_gaps_below(300ms + 2 * site_delay_);
}

TEST_P(FailoverTest, LeavesRelayThatIsCutOffFromTheOverlay) {
  start_without_directory();
  get_primary().is_isolated = true;
  expect_gaps_below(1s);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, DrainLosesNothing) {
  start_without_directory();
  for (const RelayId id : topology_->get_site_relays(0)) {
    Relay& relay = get_relay(to_integer(id));
    relay.core->start_drain(now());
    expect_no_loss(1s);
  }
  kill_site(0);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, NewClusterFileMovesClientsWithoutLoss) {
  start_without_directory();
  Relay& removed = get_primary();
  std::erase_if(cluster_.config.relays, [&](const auto& node) { return node.id == removed.id; });
  const auto topology = std::make_shared<topology::Topology>(cluster_.config);
  for (Participant& participant : participants_) participant.core.set_topology(now(), topology);
  expect_no_loss(1s);
  kill_relay(removed);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, ClientWithAnOldFileDoesNotUseNewRelaysAtTheAddressesOfRemovedOnes) {
  for (const size_t site : {0, 1}) add_participant(site, {.can_share_address = false});
  start_call({});
  std::vector<Relay*> replaced_relays;
  for (const RelayId id : topology_->get_site_relays(0))
    replaced_relays.push_back(&get_relay(to_integer(id)));
  for (Relay* replaced : replaced_relays) {
    kill_relay(*replaced);
    RelayId& id =
        std::ranges::find(cluster_.config.relays, replaced->id, &cluster::RelayNode::id)->id;
    replaced->id = id = static_cast<RelayId>(to_integer(id) + 100);
    topology_ = std::make_shared<topology::Topology>(cluster_.config);
    start_relay(*replaced);
    for (Relay& relay : relays_) relay.core->apply_config(now(), {topology_, cluster_.keys});
    run_for(30s);
    measure_for(2s);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
    const RelayId primary{participants_[0].core.get_relays().primary.value_or(0)};
    EXPECT_NE(topology_->find_relay(primary), nullptr);
  }
}

TEST_P(FailoverTest, ReceiveOnlyClientSurvivesNatRebindingAndThenRelayFailure) {
  add_participants(2, 2);
  join_all();
  participants_[1].start_media({300e3});
  run_for(1s);
  rebind_nat(participants_[0]);
  expect_gaps_below(300ms);
  kill_relay(get_primary());
  expect_gaps_below(300ms + 2 * site_delay_);
}

TEST_P(FailoverTest, JoinerIsHeardWithinASecondAlthoughItsSiteIsSilent) {
  site_delay_ = 170ms;
  add_participant(1);
  join_all();
  kill_site(0);
  Participant& joiner = add_participant(0);
  joiner.core.join(now());
  while (joiner.core.get_state() != MembershipState::kJoined) run_for(1ms);
  joiner.start_media({});
  measure_for(3s);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
}

TEST_P(FailoverTest, IdleClientReceivesAfterItsSiteFailedUnnoticed) {
  add_participants(2, 2);
  join_all();
  run_for(3s);
  kill_site(0);
  participants_[1].start_media({300e3});
  run_for(2s);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, SilentMembersMeetAfterLosingEveryAnnouncedRelay) {
  for (int i = 0; i < 2; ++i) add_participant(0, {.can_share_address = false});
  join_all();
  run_for(3s);
  kill_site(0);
  run_for(12s);
  kill_relay(get_primary());
  run_for(15s);
  for (Participant& participant : participants_) participant.start_media({300e3});
  run_for(2s);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, IdleMembersSendLittleMoreAfterASiteLossAndMeetAJoiner) {
  add_participants(4, 2);
  join_all();
  run_for(10s);
  const auto count_datagrams = [&](Duration duration) {
    const size_t initial_count = participants_[0].port.datagram_count;
    run_for(duration);
    return participants_[0].port.datagram_count - initial_count;
  };
  const size_t usual_count = count_datagrams(30s);
  kill_site(0);
  EXPECT_LT(count_datagrams(30s), 2 * usual_count);
  add_participant(1).core.join(now());
  run_for(3s);
  EXPECT_LT(count_datagrams(10s), usual_count);
  for (Participant& participant : participants_) participant.start_media({300e3});
  run_for(2s);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, MemberWithoutTracksReplacesItsThirdRelayLateUnlessATrackStarts) {
  add_participants(2, 1);
  join_all();
  run_for(20s);
  const auto get_third_relay = [&] { return participants_[0].core.get_relays().remote; };
  for (const bool starts_track : {false, true}) {
    const auto failed_relay = get_third_relay();
    kill_relay(get_relay(failed_relay));
    run_for(20s);
    EXPECT_FALSE(get_third_relay().has_value());
    if (starts_track) participants_[1].start_media({});
    run_for(starts_track ? 1s : 55s);
    ASSERT_TRUE(get_third_relay().has_value()) << starts_track;
    EXPECT_NE(get_third_relay(), failed_relay);
    start_relay(get_relay(failed_relay));
    run_for(90s);
  }
}

class LargeSiteFailoverTest : public CallFixture {
 protected:
  LargeSiteFailoverTest() : CallFixture(/*site_count=*/3, /*first_site_relay_count=*/4) {
    add_participants(2, 1);
    join_all();
    run_for(20s);
  }

  bool is_in_first_site(std::optional<uint16_t> relay) {
    return topology_->find_site(get_relay(relay).id) == 0;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeSiteFailoverTest, ::testing::Range(1, 4));

TEST_P(LargeSiteFailoverTest, MemberWithoutTracksSendsLittleToItsLostSite) {
  size_t datagram_count = 0;
  network_.filter = [&, route = network_.filter](const testing::MemoryNetwork::Datagram& datagram) {
    datagram_count += datagram.source == participants_[0].port.address &&
                      std::any_of(relays_.begin(), relays_.begin() + 4, [&](const Relay& relay) {
                        return relay.client_port->address == datagram.destination;
                      });
    return route(datagram);
  };
  kill_site(0);
  run_for(15s);
  // Up to 10 s of keepalives, one check with its repetitions, and one probe.
  EXPECT_LE(datagram_count, 18);
  EXPECT_FALSE(is_in_first_site(participants_[0].core.get_relays().primary));
  EXPECT_TRUE(participants_[0].core.get_relays().backup.has_value());
}

TEST_P(LargeSiteFailoverTest, MemberWithoutTracksFindsItsSitesOtherRelaysLateUnlessATrackStarts) {
  for (const bool starts_track : {false, true}) {
    const RelaySelection relays = participants_[0].core.get_relays();
    for (const auto relay : {relays.primary, relays.backup}) kill_relay(get_relay(relay));
    run_for(15s);
    if (starts_track) participants_[1].start_media({});
    run_for(starts_track ? 2s : 65s);
    EXPECT_TRUE(is_in_first_site(participants_[0].core.get_relays().primary)) << starts_track;
    for (const auto relay : {relays.primary, relays.backup}) start_relay(get_relay(relay));
    run_for(90s);
  }
}

TEST_P(FailoverTest, SilentMembersReturnAfterALongOutage) {
  add_participants(2, 1);
  join_all();
  kill_all_relays();
  run_for(60s);
  const size_t initial_count = participants_[0].port.datagram_count;
  run_for(60s);
  EXPECT_LT(participants_[0].port.datagram_count - initial_count, 130);
  for (Relay& relay : relays_) start_relay(relay);
  run_for(2s);
  for (Participant& participant : participants_) participant.start_media({300e3});
  run_for(4s);
  EXPECT_LE(participants_[0].core.get_relays().primary.value_or(3), 2);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, JoinerAndMemberMeetAlthoughAllTheirSavedLocatorsAreDead) {
  Participant& member = add_participant(0, {.can_share_address = false});
  start_call({});
  kill_site(0);
  run_for(2s);
  kill_site(1);
  run_for(2s);
  add_participant(0).core.join(now());
  run_for(5s);
  measure_for(1s);
  EXPECT_EQ(summarize_flow(member, participants_[1], kAudio).delivery_ratio, 1);
}

TEST_P(FailoverTest, PausedClientResumes) {
  start_without_directory();
  participants_[0].port.is_stopped = true;
  run_for(5s);
  participants_[0].port.is_stopped = false;
  run_for(1s);
  expect_no_loss(1s);
}

TEST_P(FailoverTest, ClientWithoutHintFindsNearestSite) {
  for (size_t site = 0; site < 3; ++site) add_participant(site, {}, /*has_site_hint=*/false);
  start_call({300e3});
  for (const Participant& participant : participants_) {
    EXPECT_EQ(topology_->find_site(get_relay(participant.core.get_relays().primary).id),
              participant.site);
  }
  expect_no_loss(4s);
}

}  // namespace
}  // namespace listcast::client
