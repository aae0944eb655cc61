// Nodes that die, or lose their disks, while a shard moves to other replicas.
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

// The directory has one shard. The parameter selects the step that replaces one of its 3 replicas.
class HandoverTest : public PlacementFixture, public ::testing::WithParamInterface<bool> {
 protected:
  static bool is_removal() { return GetParam(); }

  // Starts the directory, and edits the file. No running node has it yet.
  void prepare_step() {
    start_cluster(is_removal() ? 4 : 3, 3, 1);
    previous_config = config;
    const std::vector<size_t> previous = list_replicas();
    if (is_removal()) {
      remove_node(previous[0]);
    } else {
      add_node(find_winning_site());
    }
    const std::vector<size_t> next = list_replicas();
    std::ranges::set_intersection(previous, next, std::back_inserter(kept));
    std::ranges::set_difference(previous, next, &leaving);
    std::ranges::set_difference(next, previous, &added);
  }

  void save_join_on_previous_file(const std::string& identity) {
    const auto next_config = std::exchange(config, previous_config);
    save_join(identity);
    config = next_config;
  }

  // A removed node never gets the file.
  void update_leaving_node() {
    if (!is_removal()) restart_node(leaving);
  }

  std::shared_ptr<const cluster::ClusterConfig> previous_config;
  std::vector<size_t> kept;
  size_t leaving = 0;
  size_t added = 0;
};

INSTANTIATE_TEST_SUITE_P(AdditionAndRemoval, HandoverTest, ::testing::Bool());

TEST_P(HandoverTest, JoinSurvivesTheLossOfItsOnlyKeptCopy) {
  prepare_step();
  kill_node(kept[0]);
  save_join_on_previous_file("alice");
  erase_disk(kept[1]);
  // Without the leaving replica, the three new ones would recover from each other.
  kill_node(leaving);
  restart_node(added);
  for (const size_t node : kept) start_node(node);
  EXPECT_FALSE(wait_until([&] { return is_available(kept[0]); }, 5s));
  EXPECT_THAT(get_status(added).peers, ::testing::Contains(::testing::AllOf(
                                           ::testing::Field(&PeerStatus::name, nodes[leaving].name),
                                           ::testing::Field(&PeerStatus::blocked_shard_count, 1))));

  start_node(leaving, nodes[leaving].options);
  update_leaving_node();
  for (const size_t node : list_replicas())
    EXPECT_THAT(read_identities(node), ElementsAre("alice"));
  EXPECT_TRUE(wait_until([&] { return count_stored_calls(leaving) == 0; }, 1s));
}

TEST_P(HandoverTest, StepCompletesWhileAKeptReplicaIsDead) {
  prepare_step();
  kill_node(kept[0]);
  save_join_on_previous_file("alice");
  kill_node(kept[1]);
  start_node(kept[0]);
  restart_node(added);
  update_leaving_node();
  EXPECT_THAT(read_identities(added), ElementsAre("alice"));
  EXPECT_THAT(join("bob").list_identities(), ElementsAre("alice", "bob"));
}

TEST_P(HandoverTest, LeavingReplicaKeepsTheShardAcrossRestartsUntilTheAddedOneVotes) {
  prepare_step();
  save_join_on_previous_file("alice");
  kill_node(added);
  for (const size_t node : kept) restart_node(node);
  update_leaving_node();
  run_for(5s);
  kill_node(leaving);
  start_node(leaving, nodes[leaving].options);
  run_for(5s);
  EXPECT_EQ(count_stored_calls(leaving), 1);
  EXPECT_EQ(get_status(leaving).shard_count, 0);
  EXPECT_EQ(get_status(leaving).call_count, 0);
  start_node(added);
  EXPECT_TRUE(wait_until([&] { return count_stored_calls(leaving) == 0; }, 2s));
}

TEST_P(HandoverTest, AddedReplicaThatLostItsVotesGetsNoSecondHandover) {
  prepare_step();
  save_join_on_previous_file("alice");
  kill_node(kept[1]);
  restart_node(kept[0]);
  update_leaving_node();
  run_for(1s);
  // Its donors never learn that the added replica has recovered.
  nodes[added].write_delay = 1s;
  restart_node(added);
  ASSERT_TRUE(wait_until([&] { return get_status(added).record_count == 1; }, 2s));
  run_for(300ms);
  kill_node(leaving);
  kill_node(kept[0]);
  nodes[added].write_delay = 2ms;
  start_node(kept[1]);
  ASSERT_TRUE(wait_until([&] { return is_available(added); }, 5s));
  save_join("bob");

  kill_node(kept[1]);
  erase_disk(added);
  start_node(added);
  start_node(kept[0]);
  start_node(leaving, nodes[leaving].options);
  EXPECT_FALSE(wait_until([&] { return is_available(added); }, 5s));
  start_node(kept[1]);
  EXPECT_THAT(read_identities(added), ElementsAre("alice", "bob"));
}

TEST_P(HandoverTest, EmptyNodeStandsInForALeavingReplicaThatIsLost) {
  prepare_step();
  save_join_on_previous_file("alice");
  erase_disk(leaving);
  cut_power(kept[0]);
  for (const size_t node : {kept[0], kept[1], added}) restart_node(node);
  run_for(2s);
  start_node(leaving, is_removal() ? nodes[leaving].options : make_options(leaving));
  EXPECT_THAT(read_identities(added), ElementsAre("alice"));
}

using StepTest = RecoveryFixture;

// Five nodes hold one shard, and go to three replicas and back.
class ReversalTest : public PlacementFixture {
 protected:
  // Edits the file. Only the first kept replica and the leaving ones have alice's join.
  void SetUp() override {
    start_cluster(5, 5, 1);
    const auto previous_config = config;
    set_replica_count(3);
    kept = list_replicas();
    std::ranges::set_difference(std::vector<size_t>{0, 1, 2, 3, 4}, kept,
                                std::back_inserter(leaving));
    const auto next_config = std::exchange(config, previous_config);
    kill_node(kept[1]);
    kill_node(kept[2]);
    save_join("alice");
    config = next_config;
    live = {kept[0], leaving[0], leaving[1]};
    run_for(1s);
  }

  void restart_live_nodes() {
    for (const size_t node : live) restart_node(node);
    run_for(3s);
  }

  std::vector<size_t> kept;
  std::vector<size_t> leaving;
  std::vector<size_t> live;
};

TEST_F(ReversalTest, StepThatWouldLeaveNoMajorityIsRefused) {
  for (const size_t node : live) {
    EXPECT_THAT([&] { nodes[node].replica->needs_restart(make_options(node)); },
                ::testing::ThrowsMessage<std::runtime_error>(
                    ::testing::HasSubstr(nodes[kept[1]].name + ", " + nodes[kept[2]].name)));
  }
}

TEST_F(ReversalTest, StepWithoutAMajorityIsUndone) {
  restart_live_nodes();
  ASSERT_FALSE(is_available(kept[0]));
  set_replica_count(5);
  for (const size_t node : live)
    EXPECT_TRUE(nodes[node].replica->needs_restart(make_options(node)));
  restart_live_nodes();
  EXPECT_THAT(join("bob").list_identities(), ElementsAre("alice", "bob"));
}

TEST_F(ReversalTest, StepIsUndoneBeforeAnyReplicaHasRecovered) {
  for (const size_t node : live) isolate_host(nodes[node].peer_port);
  restart_live_nodes();
  set_replica_count(5);
  for (const size_t node : live) restart_node(node);
  heal_network();
  EXPECT_THAT(read_identities(kept[0]), ElementsAre("alice"));
}

TEST_F(ReversalTest, StepWithoutAMajorityIsFinishedByOneEmptyNode) {
  restart_live_nodes();
  erase_disk(kept[1]);
  start_node(kept[1]);
  EXPECT_THAT(read_identities(kept[1]), ElementsAre("alice"));
}

TEST_F(ReversalTest, ReversalWaitsForReplicasThatMayHaveVoted) {
  kill_node(kept[0]);
  for (const size_t node : {kept[1], kept[2], leaving[0]}) restart_node(node);
  ASSERT_TRUE(wait_until([&] { return get_status(kept[1]).record_count == 1; }, 3s));
  ASSERT_TRUE(wait_until([&] { return get_status(kept[2]).record_count == 1; }, 3s));
  // Their only donor does not learn that they vote.
  kill_node(leaving[0]);
  save_join("bob");
  kill_node(kept[1]);
  kill_node(kept[2]);
  restart_live_nodes();
  set_replica_count(5);
  restart_live_nodes();
  EXPECT_FALSE(is_available(kept[0]));
  start_node(kept[1]);
  EXPECT_THAT(read_identities(leaving[1]), ElementsAre("alice", "bob"));
}

TEST_F(ReversalTest, RebootedReplicaIsNoSourceOfAReversal) {
  restart_live_nodes();
  cut_power(leaving[0]);
  set_replica_count(5);
  restart_live_nodes();
  EXPECT_FALSE(is_available(kept[0]));
}

TEST_F(StepTest, AdditionThatNeverStartsBesideADeadNodeIsUndone) {
  constexpr size_t kCallCount = 20;
  start_cluster(3, 3, 8);
  kill_node(0);
  for (size_t index = 0; index < kCallCount; ++index) save_join("alice", format_call_name(index));
  add_node("added");
  kill_node(3);
  for (const bool is_removal : {false, true}) {
    if (is_removal) remove_node(3);
    for (const size_t node : {1, 2}) {
      EXPECT_NO_THROW(nodes[node].replica->needs_restart(make_options(node)));
      restart_node(node);
    }
    run_for(3s);
    ASSERT_EQ(is_available(1) && is_available(2), is_removal);
  }
  for (size_t index = 0; index < kCallCount; ++index)
    EXPECT_THAT(read_identities(1, format_call_name(index)), ElementsAre("alice"));
}

TEST_F(StepTest, ReplicaCountChangesBothWaysWithADeadNode) {
  constexpr size_t kCallCount = 20;
  start_cluster(5, 3, 8);
  kill_node(0);
  size_t member_count = 0;
  for (const uint32_t replica_count : {3, 5, 3}) {
    if (member_count > 0) set_replica_count(replica_count);
    for (size_t node = 1; node < nodes.size(); ++node) {
      ASSERT_EQ(nodes[node].replica->needs_restart(make_options(node)), member_count > 0);
      restart_node(node);
    }
    for (size_t node = 1; node < nodes.size(); ++node)
      ASSERT_TRUE(wait_until([&] { return is_available(node); }, 3s)) << replica_count;
    run_for(1s);
    ++member_count;
    for (size_t index = 0; index < kCallCount; ++index) {
      TestClient& client = join("member" + std::to_string(member_count), format_call_name(index));
      EXPECT_EQ(client.list_identities().size(), member_count);
    }
  }
}

TEST_F(StepTest, SingleReplicaGrowsToFiveBesideADeadNode) {
  start_cluster(5, 1, 1);
  save_join("alice");
  const size_t dead_node = (get_node(0) + 1) % nodes.size();
  kill_node(dead_node);
  set_replica_count(5);
  for (size_t offset = 1; offset < nodes.size(); ++offset)
    restart_node((dead_node + offset) % nodes.size());
  EXPECT_THAT(read_identities((dead_node + 1) % nodes.size()), ElementsAre("alice"));
}

TEST_F(StepTest, SingleReplicaHandsOverToNoNodeThatCouldHaveVotedWithoutIt) {
  start_cluster(5, 1, 1);
  save_join("alice");
  const size_t owner = get_node(0);
  const auto get_other_node = [&](size_t offset) { return (owner + offset) % nodes.size(); };
  const size_t last_node = get_other_node(4);
  set_replica_count(5);
  for (size_t offset = 0; offset < 4; ++offset) restart_node(get_other_node(offset));
  run_for(3s);
  kill_node(owner);
  restart_node(last_node);
  ASSERT_TRUE(wait_until([&] { return is_available(last_node); }, 3s));
  kill_node(get_other_node(1));
  save_join("bob");

  kill_node(get_other_node(2));
  kill_node(get_other_node(3));
  erase_disk(last_node);
  for (const size_t node : {last_node, owner, get_other_node(1)}) start_node(node);
  EXPECT_FALSE(wait_until([&] { return is_available(owner); }, 5s));
  start_node(get_other_node(2));
  EXPECT_THAT(read_identities(last_node), ElementsAre("alice", "bob"));
}

TEST_F(StepTest, DeadNodeOfThreeIsReplacedByAnAdditionAndARemoval) {
  constexpr size_t kCallCount = 20;
  start_cluster(3, 3, 8);
  kill_node(0);
  for (size_t index = 0; index < kCallCount; ++index) save_join("alice", format_call_name(index));
  for (const bool is_removal : {false, true}) {
    is_removal ? remove_node(0) : add_node("site1");
    for (size_t node = 1; node < nodes.size(); ++node) {
      EXPECT_NO_THROW(nodes[node].replica->needs_restart(make_options(node)));
      restart_node(node);
    }
    for (size_t node = 1; node < nodes.size(); ++node)
      ASSERT_TRUE(wait_until([&] { return is_available(node); }, 3s));
    run_for(1s);
  }
  for (size_t index = 0; index < kCallCount; ++index)
    EXPECT_THAT(read_identities(1, format_call_name(index)), ElementsAre("alice"));
}

// The remaining nodes cannot tell this case from that of the next test.
TEST_F(StepTest, RebootIntoARemovalKeepsAJoinThatOnlyTheRemovedNodeHas) {
  start_cluster(4, 3, 1);
  const std::vector<StoredState> backups = copy_disks();
  const std::vector<size_t> replicas = list_replicas();
  kill_node(replicas[2]);
  save_join("alice");
  for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
  nodes[replicas[1]].disk = backups[replicas[1]];
  const ReplicaOptions previous_options = make_options(replicas[0]);
  remove_node(replicas[0]);
  for (const size_t node : list_replicas()) start_node(node);
  run_for(10s);
  start_node(replicas[0], previous_options);
  EXPECT_THAT(read_identities(replicas[1]), ElementsAre("alice"));
}

TEST_F(StepTest, RestoreFromBeforeARemovalNeedsNoRemovedNode) {
  start_cluster(4, 3, 1);
  save_join("alice");
  const std::vector<StoredState> backups = copy_disks();
  const std::vector<size_t> replicas = list_replicas();
  remove_node(replicas[0]);
  erase_disk(replicas[0]);
  for (const size_t node : list_replicas()) {
    kill_node(node);
    nodes[node].disk = backups[node];
    start_node(node);
  }
  EXPECT_FALSE(wait_until([&] { return is_available(replicas[1]); }, 3s));
  restore_shard(0, export_shard(0));
  EXPECT_THAT(read_identities(replicas[1]), ElementsAre("alice"));
}

TEST_F(StepTest, AllNodesRefuseAnEarlyStepUntilOneHasTakenIt) {
  start_cluster(5, 3, 16);
  save_join("alice");
  add_node("site0");
  kill_node(5);
  for (size_t node = 0; node < 5; ++node) restart_node(node);
  run_for(1s);
  set_replica_count(5);
  for (size_t node = 0; node < 5; ++node)
    EXPECT_THROW(nodes[node].replica->needs_restart(make_options(node)), std::runtime_error);
  restart_node(0);
  run_for(1s);
  for (size_t node = 1; node < 5; ++node) {
    EXPECT_TRUE(nodes[node].replica->needs_restart(make_options(node)));
    restart_node(node);
  }
  EXPECT_THAT(join("bob").list_identities(), ElementsAre("alice", "bob"));
}

TEST_F(StepTest, NodeThatIsRemovedAndAddedAgainRefusesItsOutdatedDisk) {
  start_cluster(4, 3, 16);
  kill_node(0);
  const cluster::DirectoryNode description = config->directories[0];
  remove_node(0);
  edit_config([&](auto& next) { next.directories.push_back(description); });
  EXPECT_THROW(start_node(0), std::runtime_error);
}

TEST_F(StepTest, EmptyNodesStartNoShardBesideNodesThatRefuseTheirFile) {
  start_cluster(3, 3, 64);
  for (const char* site : {"site0", "site1", "site2", "site2"}) add_node(site);
  for (size_t node = 3; node < nodes.size(); ++node) {
    erase_disk(node);
    start_node(node);
  }
  run_for(5s);
  for (size_t node = 3; node < nodes.size(); ++node)
    EXPECT_EQ(get_status(node).recovered_shard_count, 0);
}

TEST_F(StepTest, RecordsOfOtherShardsCostOnlyOneRecovery) {
  start_cluster(4, 3, 4);
  for (size_t index = 0; index < 20; ++index) save_join("alice", format_call_name(index));
  cut_power(0);
  for (const auto& entry : nodes[1].disk.entries) {
    if (entry.first.starts_with("call/")) nodes[0].disk.entries.insert(entry);
  }
  nodes[0].disk.entries["call/unreadable"] = "\xff";
  start_node(0);
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 3s));
  restart_node(0);
  EXPECT_EQ(get_status(0).recovered_shard_count, get_status(0).shard_count);
}

TEST_F(StepTest, PeerWithAnotherPlacementCountsAsUnreachableOnceItIsDead) {
  start_cluster();
  add_node("site0");
  restart_node(0);
  const auto has_mismatch = [&] { return get_status(0).peers.back().has_placement_mismatch; };
  ASSERT_TRUE(wait_until(has_mismatch, 1s));
  kill_node(2);
  EXPECT_TRUE(wait_until([&] { return !has_mismatch(); }, 2s));
}

}  // namespace
}  // namespace listcast::directory
