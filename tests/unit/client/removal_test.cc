// What a member that the backend has removed can still learn and do.
#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using Datagram = testing::MemoryNetwork::Datagram;

class RemovalTest : public CallFixture {
 protected:
  // `is_admitted` sees every datagram to `participant`, and returns false to drop it.
  void filter_downlink(const Participant& participant,
                       std::function<bool(const Datagram&)> is_admitted) {
    network_.filter = [&, is_admitted = std::move(is_admitted),
                       route_datagram = network_.filter](const Datagram& datagram) {
      return (datagram.destination != participant.port.address || is_admitted(datagram)) &&
             route_datagram(datagram);
    };
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RemovalTest, ::testing::Values(1));

TEST_P(RemovalTest, PeersDoNotSendTheRoster) {
  add_participants(3, 2);
  start_call({});
  SourceFilter filter;
  for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(120, letter);
  participants_[1].core.set_source_filter(now(), filter);
  run_for(2s);
  Participant& removed = participants_[0];
  size_t max_size = 0;
  filter_downlink(removed, [&](const Datagram& datagram) {
    if (datagram.source == directory_port_->address) return false;
    max_size = std::max(max_size, datagram.bytes.size());
    return true;
  });
  remove_member(removed);
  run_for(2s);
  EXPECT_EQ(removed.removal, RemovalReason::kRemoved);
  EXPECT_LT(max_size, 800);
}

TEST_P(RemovalTest, SilentMemberWithoutDirectoryLearnsWithinTwoSeconds) {
  add_participants(3, 2);
  join_all();
  run_for(3s);
  participants_[0].is_cut_off_from_directory = true;
  remove_member(participants_[0]);
  run_for(2s);
  EXPECT_EQ(participants_[0].removal, RemovalReason::kRemoved);
}

TEST_P(RemovalTest, CallWithoutDirectoryLearnsOfAKickAndOfItsEndThroughItsRelays) {
  delivers_member_notices_ = true;
  add_participants(3, 2);
  join_all();
  run_for(3s);
  for (Participant& participant : participants_) participant.is_cut_off_from_directory = true;
  remove_member(participants_[0]);
  run_for(2s);
  EXPECT_EQ(participants_[0].removal, RemovalReason::kRemoved);
  for (const size_t index : {1, 2})
    EXPECT_EQ(participants_[index].core.get_roster().members.size(), 2);
  remove_member(participants_[1], directory::AdminRequest::Action::kEnd);
  run_for(2s);
  for (const size_t index : {1, 2}) EXPECT_TRUE(participants_[index].removal);
}

TEST_P(RemovalTest, CallWithoutDirectoryLearnsOfItsEndAlthoughItsNameIsUsedAgain) {
  delivers_member_notices_ = true;
  add_participants(3, 2);
  join_all();
  run_for(3s);
  for (Participant& participant : participants_) participant.is_cut_off_from_directory = true;
  remove_member(participants_[0], directory::AdminRequest::Action::kEnd);
  remove_member(participants_[0], directory::AdminRequest::Action::kCreate);
  run_for(2s);
  for (const Participant& participant : participants_) EXPECT_TRUE(participant.removal);
}

TEST_P(RemovalTest, CallWithoutDirectoryGetsARosterOfSeveralDatagramsThroughItsRelays) {
  delivers_member_notices_ = true;
  add_participants(3, 2);
  join_all();
  SourceFilter filter;
  for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(128, letter);
  for (Participant& participant : participants_) participant.core.set_source_filter(now(), filter);
  run_for(3s);
  for (Participant& participant : participants_) participant.is_cut_off_from_directory = true;
  remove_member(participants_[0]);
  run_for(2s);
  for (const size_t index : {1, 2})
    EXPECT_EQ(participants_[index].core.get_roster().members.size(), 2);
}

TEST_P(RemovalTest, SilentMemberLearnsWithinTwoSecondsOfRegainingItsPeers) {
  add_participants(5, 2);
  join_all();
  size_t index = 0;
  for (const Duration outage_duration : {3s, 20s, 100s}) {
    Participant& removed = participants_[index++];
    removed.is_cut_off_from_directory = true;
    filter_downlink(removed, [this, end_time = now() + outage_duration](const Datagram&) {
      return now() >= end_time;
    });
    remove_member(removed);
    run_for(outage_duration + 2s);
    EXPECT_EQ(removed.removal, RemovalReason::kRemoved) << to_seconds(outage_duration);
  }
}

TEST_P(RemovalTest, EndOfTheCallReachesMembersWithoutDirectoryAlsoIfTheFirstNoticeIsLost) {
  add_participants(3, 2);
  start_call({});
  participants_[0].is_cut_off_from_directory = participants_[1].is_cut_off_from_directory = true;
  network_.filter = [&, end_time = now() + 700ms,
                     route_datagram = network_.filter](const Datagram& datagram) {
    return (datagram.source != participants_[2].port.address || now() >= end_time) &&
           route_datagram(datagram);
  };
  remove_member(participants_[0], directory::AdminRequest::Action::kEnd);
  run_for(2s);
  for (const Participant& participant : participants_) {
    EXPECT_EQ(participant.removal, RemovalReason::kRemoved);
    EXPECT_EQ(participant.core.get_state(), MembershipState::kIdle);
  }
  run_for(5s);
  for (const Participant& participant : participants_) {
    EXPECT_EQ(participant.core.get_next_deadline(), kNever);
  }
}

TEST_P(RemovalTest, MemberBehindANatLearnsWithinTwoSecondsOfRegainingItsLink) {
  add_participants(2, 2);
  Participant& removed = participants_[0];
  for (int index = 0; index < 6; ++index) {
    removed.removal.reset();
    join_all();
    run_for(1min);
    // The NAT has forgotten the directory, and admits it once the member has sent to it.
    const TimePoint end_time = now() + 40s + index * 1700ms;
    const auto route_datagram = network_.filter;
    bool is_mapped = false;
    network_.filter = [&](const Datagram& datagram) {
      if (datagram.source == removed.port.address) {
        if (now() < end_time) return false;
        is_mapped |= datagram.destination == directory_port_->address;
      } else if (datagram.destination == removed.port.address && !is_mapped &&
                 (now() < end_time || datagram.source == directory_port_->address)) {
        return false;
      }
      return route_datagram(datagram);
    };
    run_for(1s);
    // No peer outlasts the end of the call.
    remove_member(removed, directory::AdminRequest::Action::kEnd);
    run_for(end_time + 2s - now());
    EXPECT_EQ(removed.removal, RemovalReason::kRemoved) << index;
    network_.filter = route_datagram;
  }
}

TEST_P(RemovalTest, PausedMemberWithANewAddressLearnsWithinTwoSecondsOfRegainingTheDirectory) {
  add_participants(1, 1);
  Participant& removed = participants_[0];
  for (int index = 0; index < 4; ++index) {
    removed.removal.reset();
    join_all();
    // The pause outlasts the relay sessions and the NAT mapping.
    removed.stall_end_time = now() + 1min;
    removed.is_cut_off_from_directory = true;
    rebind_nat(removed);
    remove_member(removed, directory::AdminRequest::Action::kEnd);
    run_for(1min + 3s + index * 1700ms);
    removed.is_cut_off_from_directory = false;
    run_for(2s);
    ASSERT_EQ(removed.removal, RemovalReason::kRemoved) << index;
  }
}

TEST_P(RemovalTest, MemberThatIgnoresItsRemovalLeavesTheDownlinksWithinTwoSeconds) {
  add_participants(2, 2);
  join_all();
  Participant& removed = participants_[0];
  Participant& receiver = participants_[1];
  // Without the directory's signing key it rejects the proof of its removal.
  cluster::ClusterConfig config = cluster_.config;
  config.directory_keys.front().signing_key = {};
  removed.core.set_topology(now(), std::make_shared<topology::Topology>(config));
  removed.is_cut_off_from_directory = true;
  removed.start_media({1.5e6});
  run_for(2s);
  size_t received_size = 0;
  filter_downlink(receiver, [&](const Datagram& datagram) {
    received_size += datagram.bytes.size();
    return true;
  });
  const auto measure_bit_rate = [&] {
    run_for(2s);
    received_size = 0;
    run_for(1s);
    return received_size * 8;
  };
  remove_member(removed);
  EXPECT_LT(measure_bit_rate(), 20e3);
  // The relay that the receiver attaches to last has to learn the list too.
  for (int failure_count = 0; failure_count < 3; ++failure_count) {
    kill_relay(get_relay(receiver.core.get_relays().primary));
    run_for(3s);
    EXPECT_LT(measure_bit_rate(), 20e3);
  }
  EXPECT_EQ(removed.core.get_state(), MembershipState::kJoined);
}

TEST_P(RemovalTest, SenderThatReceivedNothingForAMinuteLearnsFromItsPeers) {
  add_participants(2, 1);
  start_call({});
  Participant& removed = participants_[0];
  removed.is_cut_off_from_directory = true;
  filter_downlink(removed,
                  [this, end_time = now() + 1min](const Datagram&) { return now() >= end_time; });
  remove_member(removed);
  run_for(1min + 2s);
  EXPECT_EQ(removed.removal, RemovalReason::kRemoved);
}

TEST_P(RemovalTest, MemberWithOnlyDirectSessionsLearnsAlthoughTheFirstNoticeIsLost) {
  add_participants(2, 1);
  start_call({});
  Participant& removed = participants_[0];
  removed.is_cut_off_from_directory = removed.is_cut_off_from_relays = true;
  run_for(5s);
  ASSERT_EQ(removed.transport.mode, TransportMode::kDirect);
  filter_downlink(removed,
                  [this, end_time = now() + 500ms](const Datagram&) { return now() >= end_time; });
  remove_member(removed);
  run_for(2500ms);
  EXPECT_EQ(removed.removal, RemovalReason::kRemoved);
}

TEST_P(RemovalTest, MemberWithOnlyDirectSessionsLearnsOnceItRegainsItsPeers) {
  add_participants(4, 1);
  start_call({});
  size_t index = 0;
  for (const Duration outage_duration : {3s, 20s, 50s}) {
    Participant& removed = participants_[index++];
    removed.is_cut_off_from_directory = removed.is_cut_off_from_relays = true;
    run_for(5s);
    ASSERT_EQ(removed.transport.mode, TransportMode::kDirect);
    removed.downlink.loss_ratio = 1;
    remove_member(removed);
    run_for(outage_duration);
    ASSERT_FALSE(removed.removal);
    removed.downlink.loss_ratio = 0;
    // After 30 s the session has closed, and the next handshake can be 5 s away.
    run_for(outage_duration < 30s ? 2s : 6s);
    EXPECT_EQ(removed.removal, RemovalReason::kRemoved) << outage_duration / 1s;
  }
}

TEST_P(RemovalTest, PeerWithoutRelaysRepeatsItsNotice) {
  add_participants(2, 1);
  start_call({});
  Participant& removed = participants_[0];
  removed.is_cut_off_from_directory = participants_[1].is_cut_off_from_relays = true;
  run_for(5s);
  filter_downlink(removed,
                  [this, end_time = now() + 5s](const Datagram&) { return now() >= end_time; });
  remove_member(removed);
  run_for(7s);
  EXPECT_EQ(removed.removal, RemovalReason::kRemoved);
}

TEST_P(RemovalTest, MemberOnALossyLinkAppliesEveryChangeWithinTwoSeconds) {
  add_participants(2, 1);
  join_all();
  participants_[0].downlink.loss_ratio = 0.9;
  size_t late_count = 0;
  for (int index = 0; index < 200; ++index) {
    Participant& changer = participants_[1];
    const size_t result_count = changer.results.size();
    changer.core.set_source_filter(now(), {.identities = {std::to_string(index)}});
    while (changer.results.size() == result_count) run_for(10ms);
    ASSERT_EQ(changer.results.back().outcome, RequestOutcome::kSaved);
    run_for(2s);
    late_count += participants_[0].roster_version < changer.results.back().roster_version ? 1 : 0;
  }
  testing::expect_known_issue([&] { EXPECT_EQ(late_count, 0); });
}

class RosterBurstTest : public RemovalTest {
 protected:
  // Returns how many samples show a member that lacks a roster after 2 s.
  size_t count_late_samples() {
    add_participants(12, 3);
    start_call({});
    for (Participant& participant : participants_) {
      participant.uplink.bits_per_second = 1e6;
      participant.downlink.bits_per_second = 2e6;
    }
    SourceFilter filter;
    for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(128, letter);
    // The highest version at any member, after each step of 500 ms.
    std::vector<uint64_t> versions;
    size_t late_count = 0;
    for (size_t step = 0; step < 18; ++step) {
      filter.identities.front().pop_back();
      for (Participant& participant : participants_) {
        if (step < 12) participant.core.set_source_filter(now(), filter);
      }
      run_for(500ms);
      const auto [oldest, newest] =
          std::ranges::minmax_element(participants_, {}, &Participant::roster_version);
      versions.push_back(newest->roster_version);
      if (step >= 4 && oldest->roster_version < versions[step - 4]) ++late_count;
      if (step >= 5) {
        EXPECT_GE(oldest->roster_version, versions[step - 5]) << "over 2.5 s late";
      }
    }
    return late_count;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RosterBurstTest, ::testing::Values(1, 6, 15));

TEST_P(RosterBurstTest, BurstOfTheLargestRostersAppliesWithinTwoSecondsOnSlowLinks) {
  EXPECT_EQ(count_late_samples(), 0U);
}

class LargeRosterTest : public CallFixture {
 protected:
  // Returns how many members lack a change of the largest roster 2 s after it was saved.
  size_t count_late_members(size_t cut_off_count, double loss_ratio) {
    add_participants(12, 3);
    start_call({});
    SourceFilter filter;
    for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(128, letter);
    for (Participant& participant : participants_)
      participant.core.set_source_filter(now(), filter);
    run_for(5s);
    for (size_t index = 0; index < participants_.size(); ++index) {
      Participant& participant = participants_[index];
      participant.uplink.bits_per_second = 1e6;
      participant.downlink.bits_per_second = 2e6;
      participant.is_cut_off_from_directory = index < cut_off_count;
      if (index < cut_off_count) participant.downlink.loss_ratio = loss_ratio;
    }
    Participant& changer = participants_.back();
    const size_t result_count = changer.results.size();
    filter.identities.front().pop_back();
    changer.core.set_source_filter(now(), filter);
    while (changer.results.size() == result_count) run_for(10ms);
    EXPECT_EQ(changer.results.back().outcome, RequestOutcome::kSaved);
    run_for(2s);
    return std::ranges::count_if(participants_, [&](const Participant& participant) {
      return participant.roster_version < changer.results.back().roster_version;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LargeRosterTest, ::testing::Values(1));

TEST_P(LargeRosterTest, ReachesAMemberWithoutDirectoryOnASlowLossyLink) {
  EXPECT_EQ(count_late_members(1, 0.1), 0);
}

TEST_P(LargeRosterTest, KnownIssueLargestRosterSpreadsSlowlyFromOneSlowUplink) {
  const size_t late_count = count_late_members(11, 0);
  testing::expect_known_issue([&] { EXPECT_EQ(late_count, 0); });
}

class MutedCallTest : public CallFixture {
 protected:
  // Returns the longest time from a saved leave until a member without the directory applies it,
  // over the phases at which that member's relay stops answering. They begin
  // `min_pause_delay` after the leave request. With `changes_state`, the member sends a new state
  // just before.
  Duration measure_max_leave_delay(size_t filter_size, Duration min_pause_delay = 0s,
                                   bool changes_state = false) {
    site_delay_ = 165ms;
    Participant& observer = add_participant(0);
    for (int index = 0; index < 4; ++index) add_participant(2);
    Participant& leaver = participants_.back();
    join_all();
    SourceFilter filter;
    for (char letter = 'a'; filter.identities.size() < filter_size; ++letter)
      filter.identities.emplace_back(128, letter);
    for (size_t index = 0; index < 4; ++index) {
      ClientCore& core = participants_[index].core;
      EXPECT_EQ(core.publish_track(now(), {TrackKind::kAudio, "opus"}).track_id, kAudio);
      core.set_track_muted(now(), kAudio, true);
      core.set_source_filter(now(), filter);
    }
    Duration max_delay{};
    for (int phase = 0; phase < 20; ++phase) {
      run_for(15s);
      observer.is_cut_off_from_directory = true;
      run_for(4s + phase * 70ms);
      Relay& relay = get_relay(observer.core.get_relays().primary);
      const auto set_stopped = [&relay](bool is_stopped) {
        relay.client_port->is_stopped = relay.peer_port->is_stopped = is_stopped;
      };
      const TimePoint pause_time = now() + min_pause_delay + phase % 10 * 100ms;
      leaver.timers.emplace(pause_time, [=] { set_stopped(true); });
      if (changes_state) {
        observer.timers.emplace(pause_time - 20ms, [this, &observer, phase] {
          observer.core.set_track_muted(now(), kAudio, phase % 2 == 1);
        });
      }
      const size_t result_count = leaver.results.size();
      leaver.core.leave(now());
      while (leaver.results.size() == result_count) run_for(10ms);
      const RequestResult result = leaver.results.back();
      EXPECT_EQ(result.outcome, RequestOutcome::kSaved);
      const TimePoint save_time = now();
      while (observer.roster_version < result.roster_version && now() < save_time + 5s)
        run_for(10ms);
      max_delay = std::max(max_delay, now() - save_time);
      run_for(save_time + 5s - now());
      set_stopped(false);
      observer.is_cut_off_from_directory = false;
      leaver.core.join(now());
    }
    return max_delay;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, MutedCallTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(MutedCallTest, SmallRosterBypassesAPausedRelay) {
  const Duration delay = measure_max_leave_delay(0);
  EXPECT_LE(delay, 2s);
}

TEST_P(MutedCallTest, LargeRosterBypassesAPausedRelay) {
  const Duration delay = measure_max_leave_delay(9);
  EXPECT_LE(delay, 2s);
}

TEST_P(MutedCallTest, SmallRosterBypassesARelayThatPausesJustAfterTheMemberWasHeard) {
  const Duration delay = measure_max_leave_delay(0, 100ms, /*changes_state=*/true);
  EXPECT_LE(delay, 2s);
}

TEST_P(MutedCallTest, LargeRosterBypassesARelayThatPausesAfterItsRequest) {
  const Duration delay = measure_max_leave_delay(9, 800ms);
  EXPECT_LE(delay, 2s);
}

}  // namespace
}  // namespace listcast::client
