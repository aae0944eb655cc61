// Members that lose the directory, or whose requests wait for it.
#include <gmock/gmock.h>

#include "client/paths/relay_ranking.h"
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using ::testing::SizeIs;

class DirectoryOutageTest : public CallFixture {
 protected:
  explicit DirectoryOutageTest(uint32_t first_site_relay_count = 2)
      : CallFixture(5, first_site_relay_count) {}

  void cut_all_from_directory() {
    for (Participant& participant : participants_) participant.is_cut_off_from_directory = true;
  }

  // Adds a full call of participants that guess other sites than their own. Returns their own.
  size_t add_participants_without_site() {
    site_delay_ = 20ms;
    const uint64_t call_hash = topology::hash_call_name("call " + std::to_string(GetParam()));
    const size_t site =
        topology_->find_site(rank_candidate_relays(*topology_, call_hash % 5, call_hash).back())
            .value_or(0);
    for (size_t index = 0; index < kMaxVisibleMemberCount; ++index)
      add_participant(site, {}, /*has_site_hint=*/false);
    return site;
  }

  // A member misses a join during an outage, after which it reaches no node.
  void check_return_to_peers(bool has_tracks) {
    for (int index = 0; index < 12; ++index) {
      const auto add_member = [&]() -> Participant& {
        Participant& member = add_participant(0, {}, true, "meeting" + std::to_string(index));
        if (has_tracks) {
          member.core.publish_track(now(), {TrackKind::kAudio});
          member.core.set_track_muted(now(), kAudio, true);
        }
        member.core.join(now());
        run_for(2s);
        return member;
      };
      Participant& first = add_member();
      add_member();
      first.is_cut_off_from_relays = first.is_cut_off_from_directory = true;
      first.uplink.loss_ratio = first.downlink.loss_ratio = 1;
      run_for(5s + index * 700ms);
      add_member();
      first.uplink.loss_ratio = first.downlink.loss_ratio = 0;
      run_for(2s);
      EXPECT_THAT(first.core.get_roster().members, SizeIs(3)) << index;
    }
  }

  MembershipState join_after_crash_of_all(size_t joiner_site) {
    for (Participant& participant : participants_) participant.port.is_stopped = true;
    run_for(100s);
    Participant& joiner = add_participant(joiner_site);
    joiner.core.join(now());
    run_for(4s);
    return joiner.core.get_state();
  }

  // Cuts off `site` with all participants, and expects that the call stays full.
  void check_site_partition(size_t site) {
    std::set<SocketAddress> site_addresses;
    for (const Participant& participant : participants_)
      site_addresses.insert(participant.port.address);
    for (const RelayId id : topology_->get_site_relays(site)) {
      const Relay& relay = get_relay(to_integer(id));
      site_addresses.insert({relay.client_port->address, relay.peer_port->address});
    }
    network_.filter = [&, route_datagram = network_.filter](const auto& datagram) {
      return site_addresses.contains(datagram.source) ==
                 site_addresses.contains(datagram.destination) &&
             route_datagram(datagram);
    };
    add_participant((site + 1) % 5, {}, true, "other").core.join(now());
    run_for(70s);
    Participant& joiner = add_participant((site + 1) % 5);
    for (const Duration delay : {0min, 18min}) {
      run_for(delay);
      joiner.core.join(now());
      run_for(4s);
      ASSERT_EQ(joiner.results.back().error, ErrorCode::kCallFull);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryOutageTest, ::testing::Values(1));

class LargeSiteOutageTest : public DirectoryOutageTest {
 protected:
  LargeSiteOutageTest() : DirectoryOutageTest(4) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeSiteOutageTest, ::testing::Values(1));

TEST_P(DirectoryOutageTest, JoinOfAFullCallReplacesOnlyAMemberThatItsRelaysDoNotHear) {
  add_participants(kMaxVisibleMemberCount, 3);
  join_all();
  cut_all_from_directory();
  run_for(70s);
  Participant& joiner = add_participant(0);
  joiner.core.join(now());
  run_for(4s);
  ASSERT_THAT(joiner.results, SizeIs(1));
  EXPECT_EQ(joiner.results[0].error, ErrorCode::kCallFull);

  participants_[5].port.is_stopped = true;
  run_for(61s);
  joiner.core.join(now());
  run_for(4s);
  EXPECT_EQ(joiner.core.get_state(), MembershipState::kJoined);
  for (const Participant& participant : participants_) EXPECT_FALSE(participant.removal);
}

TEST_P(DirectoryOutageTest, PartitionOfTheirSiteRemovesNoMember) {
  add_participants(kMaxVisibleMemberCount, 1);
  join_all();
  check_site_partition(0);
}

TEST_P(DirectoryOutageTest, PartitionOfTheSiteThatTheyMeasuredRemovesNoMember) {
  const size_t site = add_participants_without_site();
  join_all();
  run_for(8s);
  check_site_partition(site);
}

TEST_P(DirectoryOutageTest, PartitionBeforeTheyPublishTheirSiteRemovesNoMember) {
  const size_t site = add_participants_without_site();
  for (Participant& participant : participants_) {
    participant.core.join(now());
    while (participant.results.empty()) run_for(1ms);
    participant.is_cut_off_from_directory = true;
  }
  check_site_partition(site);
}

TEST_P(DirectoryOutageTest, SilentSiteDelaysNoReplacementOfMembersThatMeasuredAnother) {
  const size_t site = add_participants_without_site();
  join_all();
  // Two locator updates, if the first preceded the choice of the standbys.
  run_for(361s);
  const auto remote_site =
      topology_->find_site(RelayId{participants_[0].core.get_relays().remote.value_or(0)});
  size_t silent_site = 0;
  while (silent_site == site || silent_site == remote_site) ++silent_site;
  for (const RelayId id : topology_->get_site_relays(silent_site))
    kill_relay(get_relay(to_integer(id)));
  EXPECT_EQ(join_after_crash_of_all(site), MembershipState::kJoined);
}

TEST_P(LargeSiteOutageTest, JoinOfAFullCallReplacesAMemberThatCrashedWithItsRelays) {
  add_participants(kMaxVisibleMemberCount, 1);
  join_all();
  const RelaySelection relays = participants_[0].core.get_relays();
  kill_relay(get_relay(relays.primary));
  kill_relay(get_relay(relays.backup));
  EXPECT_EQ(join_after_crash_of_all(1), MembershipState::kJoined);
}

// The directory observes the same as in PartitionOfTheirSiteRemovesNoMember.
TEST_P(DirectoryOutageTest, JoinOfAFullCallReplacesAMemberThatCrashedWithItsSite) {
  add_participants(kMaxVisibleMemberCount, 1);
  join_all();
  for (const RelayId id : topology_->get_site_relays(0)) kill_relay(get_relay(to_integer(id)));
  const MembershipState state = join_after_crash_of_all(1);
  testing::expect_known_issue([&] { EXPECT_EQ(state, MembershipState::kJoined); });
}

TEST_P(DirectoryOutageTest, JoinOfAFullCallReplacesACrashedMemberBesideADeadRelayOfAnotherSite) {
  add_participants(kMaxVisibleMemberCount, 1);
  join_all();
  kill_relay(get_relay(participants_[0].core.get_relays().remote));
  for (Participant& participant : participants_) participant.port.is_stopped = true;
  run_for(62s);
  Participant& joiner = add_participant(1);
  joiner.core.join(now());
  run_for(4s);
  EXPECT_EQ(joiner.core.get_state(), MembershipState::kJoined);
}

TEST_P(DirectoryOutageTest, CallWithoutDirectoryEndsOnlyOnceItsRelaysDoNotHearIt) {
  add_participants(2, 2);
  join_all();
  cut_all_from_directory();
  // Shows that clients reach the directory.
  Participant& other = add_participant(0, {}, true, "other");
  other.core.join(now());
  run_for(18min);
  EXPECT_EQ(replica_->get_status().call_count, 2);
  participants_[0].port.is_stopped = participants_[1].port.is_stopped = true;
  run_for(17min);
  EXPECT_EQ(replica_->get_status().call_count, 1);
}

TEST_P(DirectoryOutageTest, MemberThatMeasuredItsSiteLearnsOfAJoinFromTheJoiner) {
  for (size_t site = 0; site < 5; ++site) {
    const std::string call_name = "site " + std::to_string(site);
    Participant& first = add_participant(site, {}, /*has_site_hint=*/false, call_name);
    first.core.join(now());
    run_for(9s);
    first.is_cut_off_from_directory = true;
    add_participant(0, {}, true, call_name).core.join(now());
    run_for(2500ms);
    EXPECT_THAT(first.core.get_roster().members, SizeIs(2)) << site;
  }
}

TEST_P(DirectoryOutageTest, SenderThatMeasuredItsSiteLearnsOfAJoinInAnySite) {
  site_delay_ = 20ms;
  size_t stale_count = 0;
  for (size_t index = 0; index < 40; ++index) {
    const std::string call_name = "meeting" + std::to_string(index);
    Participant& first = add_participant(index % 5, {}, /*has_site_hint=*/false, call_name);
    first.core.join(now());
    first.start_media({});
    run_for(7s);
    first.is_cut_off_from_directory = true;
    Participant& joiner = add_participant((index + 1) % 5, {}, true, call_name);
    joiner.core.join(now());
    run_for(2500ms);
    if (first.core.get_roster().members.size() != 2) ++stale_count;
    first.port.is_stopped = joiner.port.is_stopped = true;
  }
  EXPECT_EQ(stale_count, 0);
}

TEST_P(DirectoryOutageTest, MemberThatMeasuredItsSiteLearnsOfAJoinAfterRelayRestarts) {
  site_delay_ = 20ms;
  constexpr size_t kCallCount = 20;
  for (size_t index = 0; index < kCallCount; ++index) {
    add_participant(index % 5, {}, /*has_site_hint=*/false, "meeting" + std::to_string(index))
        .core.join(now());
  }
  run_for(7s);
  cut_all_from_directory();
  for (Relay& relay : relays_) {
    kill_relay(relay);
    run_for(20s);
    start_relay(relay);
  }
  run_for(5s);
  for (size_t index = 0; index < kCallCount; ++index)
    add_participant((index + 1) % 5, {}, true, "meeting" + std::to_string(index)).core.join(now());
  run_for(2500ms);
  for (size_t index = 0; index < kCallCount; ++index)
    EXPECT_THAT(participants_[index].core.get_roster().members, SizeIs(2)) << index;
}

TEST_P(DirectoryOutageTest, MemberThatRegainsOnlyItsPeerLearnsOfAJoinWithinTwoSeconds) {
  check_return_to_peers(/*has_tracks=*/true);
}

TEST_P(DirectoryOutageTest, KnownIssueMemberWithoutTracksThatRegainsOnlyItsPeerLearnsOfAJoin) {
  testing::expect_known_issue([&] { check_return_to_peers(/*has_tracks=*/false); });
}

TEST_P(DirectoryOutageTest, FilterIsAppliedExactlyIfItIsNotRefused) {
  add_participants(2, 1);
  join_all();
  cut_all_from_directory();
  Participant& receiver = participants_[0];
  for (int index = 0; index < 1024; ++index) receiver.core.read_membership(now());
  for (int index = 0; index < 1024; ++index) receiver.core.leave_source(now(), "first");
  const RequestId excess_id = receiver.core.leave_source(now(), "second");
  run_for(100ms);
  ASSERT_THAT(receiver.results, SizeIs(2));
  EXPECT_EQ(receiver.results[1].request_id, excess_id);
  EXPECT_EQ(receiver.results[1].outcome, RequestOutcome::kRefused);
  EXPECT_THAT(receiver.core.get_source_filter().identities, ::testing::ElementsAre("first"));
}

TEST_P(DirectoryOutageTest, FilterThatIsRefusedWithItsJoinHasNoEffectOnTheNextJoin) {
  add_participants(2, 1);
  join_all();
  Participant& receiver = participants_[0];
  receiver.core.leave_source(now(), "saved");
  for (const bool cancels_join : {false, true}) {
    receiver.core.leave(now());
    run_for(2s);
    receiver.is_cut_off_from_directory = true;
    receiver.core.join(now());
    const RequestId filter_id = receiver.core.set_source_filter(now(), {.identities = {"refused"}});
    if (cancels_join) receiver.core.leave(now());
    run_for(4s);
    receiver.is_cut_off_from_directory = false;
    receiver.core.join(now());
    run_for(3s);
    EXPECT_TRUE(std::ranges::any_of(receiver.results, [&](const RequestResult& result) {
      return result.request_id == filter_id && result.outcome == RequestOutcome::kRefused;
    }));
    EXPECT_THAT(participants_[1].core.get_roster().members.back().source_filter.identities,
                ::testing::ElementsAre("saved"));
  }
}

TEST_P(DirectoryOutageTest, OnlyAPossibleMemberNeedsTheDirectoryOnceItsLeaveIsUnknown) {
  add_participants(1, 1);
  join_all();
  add_participants(1, 1);
  cut_all_from_directory();
  participants_[0].core.leave(now());
  for (Participant& participant : participants_) {
    participant.core.join(now());
    participant.core.leave(now());
  }
  run_for(2s);
  EXPECT_TRUE(participants_[1].core.needs_directory());
  run_for(2s);
  EXPECT_TRUE(participants_[0].core.needs_directory());
  EXPECT_FALSE(participants_[1].core.needs_directory());
}

TEST_P(DirectoryOutageTest, ManyCancelledJoinsDisplaceNoLeaveOfAMember) {
  add_participants(2, 1);
  join_all();
  Participant& leaver = participants_[0];
  leaver.is_cut_off_from_directory = true;
  const RequestId leave_id = leaver.core.leave(now());
  // No leave that cancels a join can remove the member with this token.
  leaver.core.refresh_token(
      now(), auth::create_token(cluster_.keys.token.front(),
                                {leaver.core.get_call_name(), leaver.core.get_identity(), {}, {}}));
  for (int index = 0; index < 11; ++index) {
    leaver.core.join(now());
    leaver.core.leave(now());
    run_for(100ms);
  }
  leaver.is_cut_off_from_directory = false;
  run_for(3s);
  EXPECT_THAT(participants_[1].core.get_roster().members, SizeIs(1));
  EXPECT_TRUE(std::ranges::any_of(leaver.results, [&](const RequestResult& result) {
    return result.request_id == leave_id && result.outcome == RequestOutcome::kSaved;
  }));
}

}  // namespace
}  // namespace listcast::client
