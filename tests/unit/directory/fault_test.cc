// The directory's promises while replicas crash, lose their disks and are partitioned.
#include "link/format.h"
#include "tests/support/known_issue.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using Datagram = MemoryNetwork::Datagram;
using FaultTest = DirectoryTest;

TEST_F(FaultTest, JoinsAndLeavesContinueWithoutAMinority) {
  start_cluster(5);
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  kill_node(get_node(0));
  kill_node(get_node(1));
  const TimePoint start = network.now;
  join("carol");
  EXPECT_LT(network.now - start, 700ms);
  leave(bob);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "carol"));
}

TEST_F(FaultTest, JoinDoesNotWaitForAReplicaThatIsKnownToBeDown) {
  start_cluster();
  kill_node(get_node(0));
  run_for(1s);
  TestClient& alice = start_join(make_token("alice"));
  // Handshake, poll, request and three majority round trips.
  EXPECT_TRUE(wait_until([&] { return alice.core->is_member(); }, 13 * network.delay));
}

TEST_F(FaultTest, LeaveBeforeTheJoinIsSentRemovesTheMemberOfTheCrashedProcess) {
  start_cluster();
  join("alice");
  join("bob").port->is_stopped = true;
  TestClient& restarted = start_join(make_token("bob"));
  leave(restarted);
  EXPECT_EQ(wait_for_result(restarted, restarted.join_id).outcome, Outcome::kRefused);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(FaultTest, LeaveWithAnUnacceptableTokenRemovesNobody) {
  start_cluster();
  join("alice");
  for (const std::string& token :
       {make_token("alice", "call", -5s),
        auth::create_token({"1", "other"}, {"call", "alice", {}, get_wall_time() + 1h})}) {
    TestClient& client = start_join(token);
    EXPECT_EQ(wait_for_result(client, client.core->leave(network.now)).outcome, Outcome::kRefused);
  }
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(FaultTest, DelayedLeaveOfACancelledJoinDoesNotRemoveTheRejoin) {
  start_cluster();
  for (const Duration rejoin_delay : {0s, 60s}) {
    TestClient& cancelled = start_join(make_token("alice"));
    isolate_host(cancelled.port);
    const RequestId leave_id = cancelled.core->leave(network.now);
    run_for(rejoin_delay);
    join("alice");
    heal_network();
    EXPECT_EQ(wait_for_result(cancelled, leave_id, true).outcome, Outcome::kSaved);
    EXPECT_THAT(read_identities(0), ElementsAre("alice"));
  }
}

TEST_F(FaultTest, TwoRefusingReplicasKeepNoDistantJoinFromTheMajority) {
  network.delay = 220ms;
  start_cluster(5);
  should_drop = [&](const Datagram& datagram) {
    return datagram.source == nodes[get_node(0)].peer_port->address ||
           datagram.source == nodes[get_node(1)].peer_port->address;
  };
  run_for(3s);
  for (int index = 0; index < 30; ++index) {
    TestClient& client = start_join(make_token("alice"));
    EXPECT_EQ(wait_for_result(client, client.join_id, true).outcome, Outcome::kSaved) << index;
  }
}

TEST_F(FaultTest, MembersApplyChangesAfterAllReplicasWereRestored) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  const std::vector<StoredState> backups = copy_disks();
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (int restart = 0; restart < 2; ++restart) {
      kill_node(index);
      start_node(index);
      run_for(2s);
    }
  }
  TestClient& carol = join("carol");
  restore_disks_without_witness(backups);
  ASSERT_EQ(run_admin_request(0, {AdminRequest::Action::kKick, "call", "bob"}).status,
            AdminResult::Status::kSaved);
  run_for(2s);
  EXPECT_EQ(bob.removal, RemovalReason::kKicked);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));
  // The directory has no address of the member that the backups lack.
  EXPECT_TRUE(wait_until([&] { return carol.removal.has_value(); }, 20s));
}

TEST_F(FaultTest, MemberRepeatsTheFilterAndLocatorsThatARestoreHasLost) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  wait_for_result(alice, alice.core->set_source_filter(network.now, {.identities = {"bob"}}));
  const std::vector<StoredState> backups = copy_disks();
  alice.core->set_source_filter(network.now, {});
  alice.core->set_locators(network.now, {.version = 7});
  alice.core->expedite_locator_update(network.now);
  run_for(2s);
  restore_disks_without_witness(backups);
  run_for(25s);
  const membership::Member& member = bob.core->get_roster().members.at(0);
  EXPECT_THAT(member.filter.identities, IsEmpty());
  EXPECT_EQ(member.locators.version, 7);
}

TEST_F(FaultTest, MemberOfACallThatTheRestoredReplicasLackIsRemoved) {
  start_cluster();
  const std::vector<StoredState> backups = copy_disks();
  TestClient& alice = join("alice");
  restore_disks_without_witness(backups);
  run_for(20s);
  EXPECT_TRUE(alice.removal);
}

TEST_F(FaultTest, ReplicaThatHasMissedACallRemovesNoMember) {
  start_cluster();
  isolate_host(nodes[get_node(0)].peer_port);
  TestClient& alice = join("alice");
  const SocketAddress peer_address = nodes[get_node(0)].peer_port->address;
  should_drop = [&](const Datagram& datagram) { return datagram.destination == peer_address; };
  heal_network();
  run_for(2min);
  should_drop = nullptr;
  run_for(1min);
  EXPECT_FALSE(alice.removal);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

// The lost member's ticket names its id, and the others may have told their relays to drop that id.
TEST_F(FaultTest, JoinAfterARestoreOfAllReplicasGetsNoIdOfALostMember) {
  start_cluster();
  join("alice");
  const std::vector<StoredState> backups = copy_disks();
  MemberId last_id{};
  for (int restore_count = 0; restore_count < 3; ++restore_count) {
    for (int index = 0; index < 20; ++index) {
      TestClient& guest = join(std::to_string(index));
      const MemberId id = guest.core->get_roster().members.back().id;
      ASSERT_GT(id, std::exchange(last_id, id));
      leave(guest);
    }
    restore_disks_without_witness(backups);
  }
}

// The join uses the ballot that the read's accept has prepared.
TEST_F(FaultTest, JoinDuringTheFirstReadAfterARestoreGetsNoIdOfALostMember) {
  start_cluster();
  TestClient& alice = join("alice");
  alice.port->is_stopped = true;
  const std::vector<StoredState> backups = copy_disks();
  TestClient& bob = join("bob");
  bob.port->is_stopped = true;
  for (Duration delay = 0ms; delay < 60ms; delay += 5ms) {
    restore_disks_without_witness(backups);
    run_for(500ms);
    TestClient& guest = start_join(make_token("guest"));
    run_for(delay);
    nodes[get_node(0)].replica->submit_admin_request(
        network.now, {AdminRequest::Action::kShow, "call"}, [](auto&) {});
    ASSERT_EQ(wait_for_result(guest, guest.join_id).outcome, Outcome::kSaved);
    EXPECT_GT(guest.core->get_member_id(), bob.core->get_member_id()) << delay / 1ms << " ms";
    guest.port->is_stopped = true;
  }
}

// The recovering replica learns the commit, and then replaces it with the donors' older copies.
TEST_F(FaultTest, JoinThatIsSavedDuringARecoverySurvivesItsProposer) {
  start_cluster(3, 3, 1);
  join("alice").port->is_stopped = true;
  const size_t proposer = get_node(0);
  const size_t node = get_node(2);
  should_drop = [&](const Datagram& datagram) {
    if (datagram.source != nodes[get_node(1)].peer_port->address ||
        datagram.destination != nodes[node].peer_port->address)
      return false;
    network.deliver_after(300ms, datagram);
    return true;
  };
  int replacement_count = 0;
  for (Duration delay = 0ms; delay <= 1500ms; delay += 150ms) {
    cut_power(node);
    start_node(node);
    run_for(delay);
    TestClient& bob = start_join(make_token("bob"));
    uint64_t version = 0;
    ASSERT_TRUE(wait_until(
        [&] {
          const uint64_t next_version = nodes[node].replica->list_calls("", 1).at(0).version;
          replacement_count += next_version < std::exchange(version, next_version) ? 1 : 0;
          return bob.core->is_member() && is_available(node);
        },
        5s));
    bob.port->is_stopped = true;
    kill_node(proposer);
    const AdminResult result = run_admin_request(node, {AdminRequest::Action::kShow, "call"});
    EXPECT_NE(result.roster.find_member(bob.core->get_member_id()), nullptr)
        << delay / 1ms << " ms";
    start_node(proposer);
    run_for(3s);
  }
  EXPECT_GT(replacement_count, 0);
}

TEST_F(FaultTest, ProposerThatIsCutFromItsPeersGivesWayQuickly) {
  network.delay = 50ms;
  start_cluster();
  const SocketAddress address = nodes[get_node(0)].peer_port->address;
  should_drop = [&](const Datagram& datagram) { return datagram.source == address; };
  TestClient& alice = start_join(make_token("alice"));
  EXPECT_TRUE(wait_until([&] { return alice.core->is_member(); }, 1200ms));
}

TEST_F(FaultTest, JoinWithoutMajorityIsRefusedAndNeverApplies) {
  start_cluster();
  TestClient& alice = join("alice");
  isolate_host(nodes[get_node(1)].peer_port);
  isolate_host(nodes[get_node(2)].peer_port);
  // The first join reaches a replica that still believes in its majority.
  for (const char* identity : {"bob", "carol"}) {
    TestClient& client = start_join(make_token(identity));
    const RequestResult result = wait_for_result(client, client.join_id);
    EXPECT_EQ(result.outcome, Outcome::kRefused);
    EXPECT_EQ(result.reason, RefusalReason::kNoMajority);
  }
  run_for(10min);
  EXPECT_TRUE(alice.core->is_member());
  heal_network();
  run_for(2min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
  join("bob");
}

TEST_F(FaultTest, JoinThatReachesNoReplicaIsRefused) {
  start_cluster();
  for (size_t index = 0; index < nodes.size(); ++index) kill_node(index);
  TestClient& alice = start_join(make_token("alice"));
  EXPECT_EQ(wait_for_result(alice, alice.join_id).reason, RefusalReason::kNoMajority);
}

TEST_F(FaultTest, NothingIsAcknowledgedBeforeAMajorityHasSynced) {
  start_cluster();
  nodes[get_node(1)].write_delay = nodes[get_node(2)].write_delay = 6s;
  TestClient& alice = start_join(make_token("alice"));
  EXPECT_EQ(wait_for_result(alice, alice.join_id).outcome, Outcome::kUnknown);
  nodes[get_node(1)].write_delay = 2ms;
  EXPECT_EQ(wait_for_result(alice, alice.join_id, true).outcome, Outcome::kSaved);
}

TEST_F(FaultTest, LeaveCancelsAJoinOfUnknownOutcome) {
  start_cluster();
  TestClient& alice = start_join(make_token("alice"));
  run_for(25ms);
  isolate_host(alice.port);
  EXPECT_EQ(wait_for_result(alice, alice.join_id).outcome, Outcome::kUnknown);
  const RequestId leave_id = alice.core->leave(network.now);
  heal_network();
  EXPECT_EQ(wait_for_result(alice, leave_id, true).outcome, Outcome::kSaved);
  EXPECT_EQ(wait_for_result(alice, alice.join_id, true).outcome, Outcome::kSaved);
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_F(FaultTest, UnknownJoinIsResolvedAfterItsTokenExpired) {
  start_cluster();
  TestClient& alice = start_join(make_token("alice", "call", 2s));
  run_for(25ms);
  isolate_host(alice.port);
  run_for(5s);
  heal_network();
  EXPECT_EQ(wait_for_result(alice, alice.join_id, true).outcome, Outcome::kSaved);
  EXPECT_TRUE(alice.core->is_member());
}

TEST_F(FaultTest, DelayedJoinDoesNotUndoALeave) {
  start_cluster();
  join("alice");
  std::vector<Datagram> delayed;
  should_drop = [&](const Datagram& datagram) {
    // Only the join is this large.
    const bool is_held = datagram.destination == nodes[get_node(0)].client_port->address &&
                         datagram.bytes.size() > 250;
    if (is_held) delayed.push_back(datagram);
    return is_held;
  };
  TestClient& bob = join("bob");
  isolate_host(nodes[get_node(0)].client_port);
  leave(bob);
  heal_network();
  run_for(2s);
  should_drop = nullptr;
  ASSERT_FALSE(delayed.empty());
  const uint64_t request_count = get_status(get_node(0)).counters.request_count;
  for (const Datagram& datagram : delayed) network.deliver_after(0s, datagram);
  run_for(1s);
  EXPECT_GT(get_status(get_node(0)).counters.request_count, request_count);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(FaultTest, DelayedJoinOfACrashedClientDoesNotReplaceItsRejoin) {
  start_cluster();
  TestClient& crashed = start_join(make_token("alice"));
  run_for(15ms);
  network.delay = 2s;
  run_for(10ms);
  network.delay = 10ms;
  crashed.port->is_stopped = true;
  TestClient& restarted = join("alice");
  const uint64_t refusal_count = sum_counter(&ReplicaCounters::refused_request_count);
  run_for(3s);
  EXPECT_EQ(sum_counter(&ReplicaCounters::refused_request_count), refusal_count + 1);
  EXPECT_TRUE(restarted.core->is_member());
}

TEST_F(FaultTest, RestartMarkerResumesJoinsAfterTwoOfThreeWereKilled) {
  start_cluster();
  join("alice");
  kill_node(0);
  kill_node(1);
  run_for(5s);
  start_node(0);
  EXPECT_THAT(join("bob").list_identities(), ElementsAre("alice", "bob"));
}

TEST_F(FaultTest, OldDiskDoesNotVoteUntilItHasCaughtUp) {
  start_cluster();
  join("alice");
  StoredState old_disk = nodes[0].disk;
  old_disk.is_current = false;
  isolate_host(nodes[2].peer_port);
  join("bob");
  // Only nodes 0 and 1 have bob. Node 0 forgets him, and node 1 is unreachable.
  kill_node(0);
  nodes[0].disk = old_disk;
  heal_network();
  isolate_host(nodes[1].peer_port);
  start_node(0);
  run_for(5s);
  // A second restart finds the marker of the first, which must not count as recovered.
  kill_node(0);
  start_node(0);
  run_for(5s);
  EXPECT_EQ(get_status(0).recovered_shard_count, 0);
  EXPECT_EQ(run_admin_request(2, {AdminRequest::Action::kShow, "call"}).status,
            AdminResult::Status::kUnavailable);
  heal_network();
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 3s));
  kill_node(1);
  EXPECT_THAT(read_identities(2), ElementsAre("alice", "bob"));
}

TEST_F(FaultTest, EveryDiskCanBeReplacedInTurn) {
  start_cluster(5);
  for (int index = 0; index < 10; ++index) join("alice", "call" + std::to_string(index));
  for (size_t index = 0; index < nodes.size(); ++index) {
    ASSERT_TRUE(wait_until([&] { return get_status(index).is_safe_to_restart; }, 1s));
    erase_disk(index);
    start_node(index);
    ASSERT_TRUE(wait_until([&] { return is_available(index); }, 2s));
  }
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(read_identities(0, "call" + std::to_string(index)), ElementsAre("alice"));
  }
}

TEST_F(FaultTest, NodeIsUnsafeToRestartWhileAnotherIsDown) {
  start_cluster();
  EXPECT_TRUE(get_status(0).is_safe_to_restart);
  kill_node(1);
  run_for(2s);
  EXPECT_FALSE(get_status(0).is_safe_to_restart);
}

TEST_F(FaultTest, ReplicaMovesToANewAddress) {
  start_cluster();
  TestClient& alice = join("alice");
  const size_t moved = get_node(0);
  erase_disk(moved);
  auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
  cluster::DirectoryNode& node = next_config->directories[moved];
  node.client_address.advertised = nodes[moved].client_port->address =
      SocketAddress::from_ipv4(0x0a020001, 1);
  node.peer_address.advertised = nodes[moved].peer_port->address =
      SocketAddress::from_ipv4(0x0a020001, 2);
  config = next_config;
  reload_nodes();
  start_node(moved);
  alice.core->set_cluster(network.now, config);
  ASSERT_TRUE(wait_until([&] { return is_available(moved); }, 2s));
  kill_node(get_node(1));
  join("bob");
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "bob"));
}

TEST_F(FaultTest, ChangedPlacementIsRefused) {
  start_cluster();
  auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
  ++next_config->directory.shard_count;
  config = next_config;
  EXPECT_THROW(reload_nodes(), std::runtime_error);
  kill_node(0);
  EXPECT_THROW(start_node(0), std::runtime_error);
  erase_disk(0);
  start_node(0);
  run_for(2s);
  EXPECT_EQ(get_status(0).recovered_shard_count, 0);
  EXPECT_TRUE(get_status(1).peers.at(0).has_placement_mismatch);
}

TEST_F(FaultTest, MembersLearnOfAChangeRightAfterPowerLossOnAllReplicas) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  alice.port->address.port = 2;
  alice.core->handle_address_change(network.now);
  run_for(2s);
  for (size_t index = 0; index < nodes.size(); ++index) cut_power(index);
  for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
  leave(bob);
  EXPECT_TRUE(wait_until([&] { return alice.list_identities().size() == 1; }, 500ms));
}

TEST_F(FaultTest, RestartedReplicasReachAMemberWhoseAddressChangedDuringItsJoin) {
  start_cluster();
  TestClient& alice = start_join(make_token("alice"));
  run_for(25ms);
  alice.port->address.port = 2;
  run_for(2s);
  for (size_t index = 0; index < nodes.size(); ++index) kill_node(index);
  for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
  join("bob");
  EXPECT_TRUE(wait_until([&] { return alice.list_identities().size() == 2; }, 2s));
}

// The address that the proposer of the join has saved admits only that proposer.
class SymmetricNatTest : public FaultTest {
 protected:
  static constexpr uint32_t kNatHost = 0x0a000001;

  SymmetricNatTest() {
    start_cluster();
    should_drop = [this](Datagram datagram) {
      const bool is_outbound = datagram.source.get_ipv4() == kNatHost;
      if (!is_outbound && datagram.destination.get_ipv4() != kNatHost) return false;
      const uint16_t public_port =
          1000 + (is_outbound ? datagram.destination : datagram.source).get_ipv4() % 1000;
      if (is_outbound) {
        datagram.source.port = public_port;
      } else if (std::exchange(datagram.destination.port, 1) != public_port) {
        return true;
      }
      network.deliver_after(network.delay, std::move(datagram));
      return true;
    };
  }
};

TEST_F(SymmetricNatTest, RestartedReplicaReachesAMemberBehindASymmetricNat) {
  TestClient& alice = join("alice");
  ASSERT_EQ(alice.port->address.get_ipv4(), kNatHost);
  join("bob");
  run_for(1s);
  kill_node(get_node(0));
  kill_node(get_node(1));
  start_node(get_node(1));
  run_for(2s);
  const auto kick = [&](const std::string& identity) {
    return run_admin_request(get_node(2), {AdminRequest::Action::kKick, "call", identity}).status;
  };
  ASSERT_EQ(kick("bob"), AdminResult::Status::kSaved);
  EXPECT_TRUE(wait_until([&] { return alice.list_identities().size() == 1; }, 2s));

  run_for(1s);
  kill_node(get_node(1));
  kill_node(get_node(2));
  for (const size_t rank : {1, 2}) start_node(get_node(rank));
  run_for(2s);
  ASSERT_EQ(kick("alice"), AdminResult::Status::kSaved);
  EXPECT_TRUE(wait_until([&] { return alice.removal.has_value(); }, 2s));
}

TEST_F(SymmetricNatTest, KnownIssueReplicaThatLostItsDiskReachesTheMember) {
  TestClient& alice = join("alice");
  ASSERT_EQ(alice.port->address.get_ipv4(), kNatHost);
  join("bob");
  run_for(1s);
  erase_disk(get_node(1));
  start_node(get_node(1));
  ASSERT_TRUE(wait_until([&] { return is_available(get_node(1)); }, 5s));
  kill_node(get_node(0));
  ASSERT_EQ(run_admin_request(get_node(2), {AdminRequest::Action::kKick, "call", "bob"}).status,
            AdminResult::Status::kSaved);
  const auto has_applied_kick = [&] { return alice.list_identities().size() == 1; };
  const bool is_in_time = wait_until(has_applied_kick, 2s);
  ASSERT_TRUE(wait_until(has_applied_kick, 30s));
  testing::expect_known_issue([&] { EXPECT_TRUE(is_in_time); });
}

TEST_F(FaultTest, MembersLearnOfAnEndThatWasAcceptedJustBeforeAllReplicasRestarted) {
  start_cluster();
  TestClient& alice = join("alice");
  run_for(5s);
  nodes[0].replica->submit_admin_request(network.now, {AdminRequest::Action::kEnd, "call"},
                                         [](auto&) {});
  run_for(35ms);
  for (size_t index = 0; index < nodes.size(); ++index) cut_power(index);
  for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
  EXPECT_FALSE(alice.removal);
  EXPECT_TRUE(wait_until([&] { return alice.removal == RemovalReason::kCallEnded; }, 2s));
}

// The proposer dies at every point of a leave, at the largest supported round trip.
class ProposerDeathTest : public DirectoryTest, public ::testing::WithParamInterface<int> {};

TEST_P(ProposerDeathTest, MembersApplyTheLeaveWithinTwoSecondsOfItsAcknowledgement) {
  network.delay = 170ms;
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  const size_t proposer = get_node(0);
  // Alice hears nothing from the proposer, and neither does the other replica that she watches.
  should_drop = [&](const Datagram& datagram) {
    return datagram.source.ip == nodes[proposer].peer_port->address.ip &&
           (datagram.destination == alice.port->address ||
            datagram.destination == nodes[get_node(1)].peer_port->address);
  };
  const RequestId id = bob.core->leave(network.now);
  run_for(GetParam() * 1ms);
  kill_node(proposer);
  EXPECT_EQ(wait_for_result(bob, id, true).outcome, Outcome::kSaved);
  EXPECT_TRUE(wait_until([&] { return alice.list_identities().size() == 1; }, 1s));
}

TEST_P(ProposerDeathTest, MembersApplyAJoinWithinTwoSecondsOfItsAcknowledgement) {
  network.delay = 170ms;
  start_cluster(5);
  TestClient& alice = join("alice");
  const size_t proposer = get_node(0);
  TestClient& bob = start_join(make_token("bob"));
  // From then on, only bob hears the proposer. The handshake precedes the join.
  const TimePoint end_time = network.now + 2 * network.delay + GetParam() * 1ms;
  should_drop = [&](const Datagram& datagram) {
    return datagram.source.ip == nodes[proposer].peer_port->address.ip &&
           (datagram.destination == alice.port->address ||
            (network.now >= end_time && datagram.destination != bob.port->address));
  };
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, Outcome::kSaved);
  kill_node(proposer);
  bob.port->is_stopped = true;
  // The acknowledgement left the proposer one delay ago.
  EXPECT_TRUE(wait_until([&] { return alice.list_identities().size() == 2; }, 2s - network.delay));
}

TEST_F(FaultTest, JoinTakesTwoMajorityRoundTripsBetweenContinents) {
  network.delay = 170ms;
  start_cluster(5);
  for (const char* identity : {"alice", "bob"}) {
    TestClient& client = start_join(make_token(identity));
    // The client's handshake and request are the other two.
    EXPECT_TRUE(wait_until([&] { return client.core->is_member(); }, 8 * network.delay + 10ms));
    run_for(2s);
  }
}

INSTANTIATE_TEST_SUITE_P(EveryPhase, ProposerDeathTest, ::testing::Range(100, 1400, 170));

TEST_F(FaultTest, PartitionedMemberCatchesUpWithinTwoSeconds) {
  network.delay = 170ms;
  start_cluster();
  TestClient& alice = join("alice");
  for (const Duration outage : {3s, 17s, 30s, 50s, 90s}) {
    isolate_host(alice.port);
    TestClient& bob = join("bob");
    hear_continuously(bob, alice);
    run_for(outage);
    heal_network();
    EXPECT_TRUE(wait_until([&] { return alice.core->get_roster() == bob.core->get_roster(); }, 2s));
  }
}

TEST_F(FaultTest, MemberCatchesUpWithinTwoSecondsWithoutPushes) {
  network.delay = 170ms;
  start_cluster();
  TestClient& alice = join("alice");
  for (const Duration outage : {50s, 70s, 200s, 310s}) {
    isolate_host(alice.port);
    TestClient& bob = join("bob");
    hear_continuously(bob, alice);
    for (size_t index = 0; index < nodes.size(); ++index) {
      kill_node(index);
      start_node(index);
    }
    run_for(outage);
    heal_network();
    EXPECT_TRUE(wait_until([&] { return alice.core->get_roster() == bob.core->get_roster(); }, 2s));
    run_for(20s);
  }
}

TEST_F(FaultTest, MemberLearnsOfAChangeLongAfterItsSessionsEnded) {
  network.delay = 170ms;
  start_cluster(5);
  TestClient& alice = join("alice");
  for (const bool is_kicked : {false, false, true}) {
    isolate_host(alice.port);
    run_for(250s);
    TestClient& bob = join("bob");
    hear_continuously(bob, alice);
    if (is_kicked) run_admin_request(0, {AdminRequest::Action::kKick, "call", "alice"});
    run_for(20s);
    heal_network();
    EXPECT_TRUE(wait_until([&] { return alice.core->get_roster() == bob.core->get_roster(); }, 2s));
    EXPECT_EQ(alice.removal.has_value(), is_kicked);
  }
}

TEST_F(FaultTest, MemberLearnsOfARemovalThatPrecededTheEndOfALongPartition) {
  network.delay = 170ms;
  start_cluster(5);
  kill_node(get_node(0));
  kill_node(get_node(1));
  for (const Duration outage : {100s, 170s, 185s, 203s, 251s, 400s, 1000s}) {
    TestClient& alice = join("alice");
    isolate_host(alice.port);
    run_admin_request(get_node(2), {AdminRequest::Action::kEnd, "call"});
    run_for(outage);
    heal_network();
    EXPECT_TRUE(wait_until([&] { return alice.removal.has_value(); }, 2s)) << outage / 1s;
  }
}

TEST_F(FaultTest, MemberLearnsOfAPurgedCallWithinTwoSecondsAtAnyPhaseOfItsProbes) {
  network.delay = 170ms;
  start_cluster(5, 5, /*shard_count=*/1);
  std::array<TestClient*, 20> members{};
  for (size_t index = 0; index < members.size(); ++index)
    members[index] = &join("alice", std::to_string(index));
  for (const TestClient* member : members) isolate_host(member->port);
  for (size_t index = 0; index < members.size(); ++index)
    run_admin_request(0, {AdminRequest::Action::kEnd, std::to_string(index)});
  run_for(3 * purge_interval);
  kill_node(0);
  kill_node(1);
  run_for(5s);
  ASSERT_EQ(get_status(2).record_count, 0);
  for (const TestClient* member : members) {
    isolated_hosts.erase(member->port->address.get_ipv4());
    EXPECT_TRUE(wait_until([&] { return member->removal.has_value(); }, 2s));
  }
}

TEST_F(FaultTest, UnwatchedReplicasStopNotifyingMembersThatHaveTheChange) {
  start_cluster(5);
  join("alice");
  join("bob");
  const size_t unwatched = get_node(4);
  run_admin_request(unwatched, {AdminRequest::Action::kKick, "call", "bob"});
  run_for(3s);
  const size_t datagram_count = nodes[unwatched].client_port->datagram_count;
  run_for(1min);
  EXPECT_EQ(nodes[unwatched].client_port->datagram_count, datagram_count);
}

TEST_F(FaultTest, RequestAfterAPartitionDoesNotWaitForTheNextPoll) {
  start_cluster();
  TestClient& alice = join("alice");
  for (int iteration = 0; iteration < 5; ++iteration) {
    isolate_host(alice.port);
    run_for(90s);
    heal_network();
    const RequestId id = alice.core->set_source_filter(network.now, {});
    EXPECT_TRUE(wait_until([&] { return alice.find_result(id).has_value(); }, 1300ms));
  }
}

TEST_F(FaultTest, LossOfAReplicaCausesNoBurstOfDatagrams) {
  start_cluster(5);
  for (int index = 0; index < 200; ++index) join("alice", "call" + std::to_string(index));
  run_for(1min);
  const size_t normal_count = count_client_datagrams(15s);
  kill_node(0);
  for (int period = 0; period < 10; ++period)
    EXPECT_LE(count_client_datagrams(15s), 1.2 * normal_count);
}

TEST_F(FaultTest, OutageOfTheDirectoryCausesNoRetryStorm) {
  start_cluster(5);
  for (int index = 0; index < 100; ++index) join("alice", "call" + std::to_string(index));
  run_for(2min);
  const size_t normal_count = count_client_datagrams(15s);
  for (const TestNode& node : nodes) isolate_host(node.client_port);
  // Each client opens two more sessions, whose first handshake retries are quick.
  for (int period = 0; period < 4; ++period)
    EXPECT_LE(count_client_datagrams(15s), 5 * normal_count);
  EXPECT_LE(count_client_datagrams(15s), 2 * normal_count);
  heal_network();
  run_for(20s);
  EXPECT_LE(count_client_datagrams(15s), 1.2 * normal_count);
}

TEST_F(FaultTest, EndOfAnOutageCostsFewHandshakes) {
  start_cluster(5);
  for (int index = 0; index < 100; ++index) join("alice", "call" + std::to_string(index));
  run_for(2min);
  for (const TestNode& node : nodes) isolate_host(node.client_port);
  run_for(1min);
  heal_network();
  size_t handshake_count = 0;
  should_drop = [&](const Datagram& datagram) {
    handshake_count +=
        link::get_datagram_type(datagram.bytes[0]) == link::DatagramType::kHandshakeResponse;
    return false;
  };
  run_for(1min);
  // Each client has begun two during the outage, and needs neither.
  EXPECT_LE(handshake_count, clients.size() * 8 / 10);
}

TEST_F(FaultTest, LossAndReturnOfAMajorityCauseNoRetryStorm) {
  start_cluster(5);
  for (int index = 0; index < 100; ++index) join("alice", "call" + std::to_string(index));
  run_for(2min);
  const size_t normal_count = count_client_datagrams(15s);
  for (size_t index = 0; index < 3; ++index) kill_node(index);
  for (int period = 0; period < 6; ++period) {
    if (period == 3)
      std::ranges::for_each(std::array{0, 1, 2}, [&](int node) { start_node(node); });
    EXPECT_LE(count_client_datagrams(15s), 5 * normal_count) << period;
  }
  EXPECT_LE(count_client_datagrams(15s), 1.2 * normal_count);
}

TEST_F(FaultTest, LongOutageCostsAtMostOneMajorityOfProbesPerInterval) {
  start_cluster(5);
  join("alice");
  for (const TestNode& node : nodes) isolate_host(node.client_port);
  run_for(5min);
  EXPECT_LE(count_client_datagrams(2min), 1 + 3 * (2min / 1200ms));
  run_for(purge_interval);
  EXPECT_LE(count_client_datagrams(3min), 1 + 3 * (3min / 900ms));
}

TEST_F(FaultTest, BackloggedReplicaDropsHandshakesAndServesItsClients) {
  start_cluster();
  TestClient& alice = join("alice");
  TestNode& node = nodes[get_node(0)];
  node.client_port->handle_datagram = [&](const SocketAddress& source, MutableBytes bytes) {
    node.replica->handle_client_datagram(network.now, source, bytes, 120ms);
  };
  join("bob");
  EXPECT_EQ(get_status(get_node(0)).client_session_count, 1);
  leave(alice);
  EXPECT_EQ(get_status(get_node(0)).counters.acknowledged_change_count, 2);
}

class BackloggedReplicaTest : public FaultTest {
 protected:
  // For `duration`, the replica reads a handshake every 10 ms that has waited for `queue_delay`.
  void run_with_backlog(TestNode& node, Duration duration, Duration queue_delay) {
    Bytes handshake(64, link::encode_first_byte(link::Channel::kDirectory,
                                                link::DatagramType::kHandshakeRequest));
    for (const TimePoint end = network.now + duration; network.now < end; run_for(10ms)) {
      node.replica->handle_client_datagram(network.now, SocketAddress::from_ipv4(1, 1), handshake,
                                           queue_delay);
    }
  }
};

TEST_F(BackloggedReplicaTest, AsksNoClientForAHandshakeUntilItHasCaughtUp) {
  start_cluster();
  TestClient& alice = join("alice");
  const size_t index = get_node(0);
  TestNode& node = nodes[index];
  kill_node(index);
  start_node(index);
  // Its restart calls for reconnect requests, and the member's polls for resets.
  const size_t sent_count = node.client_port->datagram_count;
  run_with_backlog(node, 100ms, 120ms);
  alice.core->set_source_filter(network.now, {.identities = {"bob"}});
  run_with_backlog(node, 20s, 120ms);
  EXPECT_EQ(node.client_port->datagram_count, sent_count);
  EXPECT_TRUE(wait_until([&] { return get_status(index).client_session_count == 1; }, 6min));
}

TEST_F(BackloggedReplicaTest, RepeatsNoPushWhoseAcknowledgementMayWaitInItsSocket) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  run_for(2s);
  TestNode& node = nodes[get_node(0)];
  const auto count_pushes = [&] { return get_status(get_node(0)).counters.pushed_roster_count; };
  const uint64_t start_count = count_pushes();
  alice.port->is_stopped = true;
  leave(bob);
  const uint64_t first_count = count_pushes();
  ASSERT_GT(first_count, start_count);
  run_with_backlog(node, 1s, 1200ms);
  EXPECT_EQ(count_pushes(), first_count);
  run_for(200ms);
  EXPECT_GT(count_pushes(), first_count);
}

TEST_F(FaultTest, HandshakesAboveTheLimitAreCounted) {
  start_cluster();
  std::optional<Datagram> handshake;
  should_drop = [&](const Datagram& datagram) {
    if (datagram.destination == nodes[get_node(0)].client_port->address) handshake = datagram;
    return false;
  };
  start_join(make_token("alice"));
  ASSERT_TRUE(wait_until([&] { return handshake.has_value(); }, 1s));
  Datagram datagram = handshake.value_or(Datagram{});
  for (int count = 0; count < 100; ++count) {
    ++datagram.source.port;
    network.deliver_after(0s, datagram);
  }
  run_for(1ms);
  const ReplicaStatus status = get_status(get_node(0));
  // One handshake is answered at only a few addresses.
  EXPECT_GT(status.counters.shed_datagram_count, 80);
}

TEST_F(FaultTest, JoinOfAnOverloadedHostOpensNoFurtherSessionAndIsSaved) {
  constexpr Duration kLocalDelay = 3s;
  start_cluster(5);
  TestClient& alice = start_join(make_token("alice"));
  run_for(0s);
  std::vector<MemoryNetwork::Datagram> received;
  alice.port->handle_datagram = [&](const SocketAddress& source, MutableBytes bytes) {
    received.push_back({source, alice.port->address, Bytes(bytes.begin(), bytes.end())});
  };
  alice.port->get_next_deadline = [] { return kNever; };
  for (int round = 0; round < 2; ++round) {
    run_for(kLocalDelay);
    for (auto& datagram : std::exchange(received, {}))
      alice.core->handle_datagram(network.now, datagram.source, datagram.bytes, kLocalDelay);
    alice.core->handle_timeout(network.now);
  }
  alice.drain_events(network.now);
  ASSERT_THAT(alice.results, ::testing::SizeIs(1));
  EXPECT_EQ(alice.results[0].outcome, Outcome::kSaved);
  EXPECT_EQ(nodes[get_node(3)].client_port->datagram_count, 0);
}

// 150 ms is the longest round trip at which a change is acknowledged before its commit has spread.
TEST_F(FaultTest, CommitThatIsLostWithItsProposerIsRepairedWithinTwoSeconds) {
  network.delay = 75ms;
  start_cluster(5);
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  const TimePoint commit_time = network.now + 5 * network.delay;
  should_drop = [&](const Datagram& datagram) {
    return network.now >= commit_time && datagram.destination != bob.port->address &&
           datagram.source.ip == nodes[get_node(0)].peer_port->address.ip;
  };
  leave(bob);
  EXPECT_LT(network.now, commit_time + 2 * network.delay);
  kill_node(get_node(0));
  EXPECT_TRUE(wait_until([&] { return alice.list_identities().size() == 1; }, 1600ms));
}

TEST_F(FaultTest, ClientReturnsToThePreferredReplica) {
  start_cluster();
  join("alice");
  kill_node(get_node(0));
  run_for(5min);
  EXPECT_EQ(get_status(get_node(2)).client_session_count, 1);
  start_node(get_node(0));
  run_for(310s);
  EXPECT_EQ(get_status(get_node(0)).client_session_count, 1);
  EXPECT_EQ(get_status(get_node(2)).client_session_count, 0);
}

TEST_F(FaultTest, DistantProposerFinishesBesideABusyOne) {
  network.delay = 5ms;
  start_cluster();
  MemoryNetwork::Port& port = *nodes[get_node(2)].peer_port;
  port.uplink.emplace(emulation::LinkConfig{.delay = 145ms}, 1);
  port.downlink.emplace(emulation::LinkConfig{.delay = 145ms}, 1);
  TestClient& alice = join("alice");
  run_for(2s);
  for (int index = 0; index < 20; ++index) {
    const std::string identity = std::to_string(index);
    join(identity);
    auto status = std::make_shared<AdminResult::Status>(AdminResult::Status::kUnknown);
    for (int step = 0; step < 15; ++step) {
      alice.core->set_source_filter(network.now, {.identities = {std::to_string(step)}});
      run_for(random.draw_duration(150ms, 200ms));
      if (step != 2) continue;
      nodes[get_node(2)].replica->submit_admin_request(
          network.now, {AdminRequest::Action::kKick, "call", identity},
          [status](const AdminResult& result) { *status = result.status; });
    }
    EXPECT_EQ(*status, AdminResult::Status::kSaved) << index;
  }
}

TEST_F(FaultTest, CompetingProposersBothFinish) {
  network.delay = 170ms;
  start_cluster();
  // Every second client cannot reach the preferred proposer.
  should_drop = [&](const Datagram& datagram) {
    return datagram.destination == nodes[get_node(0)].client_port->address &&
           datagram.source.get_ipv4() % 2 == 0;
  };
  for (int index = 0; index < 12; ++index) {
    start_join(make_token("member" + std::to_string(index)));
    run_for(100ms);
  }
  run_for(3s);
  for (const TestClient& client : clients) EXPECT_TRUE(client.core->is_member());
}

}  // namespace
}  // namespace listcast::directory
