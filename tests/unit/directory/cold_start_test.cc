// Shards without a recovered majority, on empty, damaged, abandoned and foreign disks.
#include "tests/support/known_issue.h"
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

using ColdStartTest = RecoveryFixture;

TEST_F(ColdStartTest, PowerLossBesideAnEmptyOrDamagedDiskNeedsNoOperator) {
  start_cluster();
  std::vector<std::string> identities;
  for (const bool is_empty : {false, true}) {
    kill_node(2);
    save_join(identities.emplace_back(std::to_string(identities.size())));
    is_empty ? erase_disk(0) : damage_disk(0);
    for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
    for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
    for (size_t node = 0; node < nodes.size(); ++node) EXPECT_EQ(read_identities(node), identities);
  }
}

TEST_F(ColdStartTest, MostlyDamagedDisksStopUntilARestore) {
  start_cluster(3, 3, 1);
  save_join("alice");
  const ShardContent backup = export_shard(0);
  for (const size_t node : {0, 1}) damage_disk(node);
  for (const size_t node : {0, 1}) start_node(node);
  check_stop(0, StopReason::kTooFewIntactDisks, {0, 1});
  // The disks stay damaged although their next start finds no fault.
  for (const size_t node : {0, 1}) restart_node(node);
  check_stop(1, StopReason::kTooFewIntactDisks, {0, 1});
  restore_shard(0, backup);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(ColdStartTest, DamagedOnlyReplicaStops) {
  start_cluster(1);
  save_join("alice");
  damage_disk(0);
  start_node(0);
  check_stop(0, StopReason::kTooFewIntactDisks, {0});
}

TEST_F(ColdStartTest, CallIsNotUsedBeforeItsDisksReturn) {
  start_cluster(5, 3, 1);
  TestClient& alice = join("alice");
  const std::string kicked_token = make_token("eve");
  join("eve");
  run_admin_request(get_node(0), {AdminRequest::Action::kKick, "call", "eve"});
  run_for(2s);
  const std::vector<StoredState> disks = copy_disks();
  const std::vector<size_t> replicas = list_replicas();
  for (const size_t node : replicas) restore_disk(node, {});
  check_stop(replicas[0], StopReason::kTooFewIntactDisks, replicas);
  EXPECT_EQ(run_admin_request(replicas[0], {AdminRequest::Action::kShow, "call"}).status,
            AdminResult::Status::kUnavailable);
  for (const size_t node : replicas) {
    // Every client polls within this interval.
    run_for(30s);
    restore_disk(node, disks[node]);
    // The third disk is of the timeline that the first two have left.
    if (node == replicas[1]) wait_until_all_available();
  }
  for (const size_t node : replicas) EXPECT_THAT(read_identities(node), ElementsAre("alice"));
  EXPECT_FALSE(alice.removal);
  TestClient& eve = start_join(kicked_token);
  EXPECT_EQ(wait_for_result(eve, eve.join_id).reason, RefusalReason::kInvalidToken);
}

TEST_F(ColdStartTest, DisksReturnOneAtATimeAfterAllNodesStartedEmpty) {
  start_cluster();
  save_join("new");
  const std::vector<StoredState> disks = copy_disks();
  for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, {});
  check_stop(0, StopReason::kUninitialized, {0, 1, 2});
  restore_disk(0, disks[0]);
  check_stop(0, StopReason::kTooFewIntactDisks, {1, 2});
  restore_disk(1, disks[1]);
  check_only_new_call_exists();
}

TEST_F(ColdStartTest, RestoreOfAnEmptyShardRemovesItsMembers) {
  start_cluster(5, 3, 1);
  TestClient& alice = join("alice");
  for (const size_t node : list_replicas()) restore_disk(node, {});
  run_for(2s);
  restore_shard(0, {});
  EXPECT_TRUE(wait_until([&] { return alice.removal.has_value(); }, 20s));
}

TEST_F(ColdStartTest, CopiesFromBeforeAStepRemoveTheMembersOfALostCall) {
  start_cluster(5, 3, 1);
  const std::vector<StoredState> backups = copy_disks();
  set_replica_count(5);
  for (size_t node = 0; node < nodes.size(); ++node) restart_node(node);
  wait_until_all_available();
  TestClient& alice = join("alice");
  restore_disks(backups);
  run_for(20s);
  EXPECT_TRUE(alice.removal);
}

TEST_F(ColdStartTest, TwoDisksFromBeforeTheLastColdStartDoNotOutvoteTheThird) {
  start_cluster();
  const std::vector<StoredState> backups = copy_disks();
  restore_disks(backups);
  save_join("new");
  for (const size_t node : {0, 1}) restore_disk(node, backups[node]);
  check_timelines_differ(0, {0, 1});
}

// The parameter is the number of replicas.
class InterruptedRotationTest : public RecoveryFixture,
                                public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(ReplicaCounts, InterruptedRotationTest, ::testing::Values(3, 5));

TEST_P(InterruptedRotationTest, PowerLossAtAnyTimeLeavesACommonTimeline) {
  start_cluster(GetParam());
  save_join("new");
  size_t interruption_count = 0;
  for (int round = 0; round < 150; ++round) {
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (round % 3 != 0 && random() % 2 == 0) continue;
      cut_power(node);
      start_node(node);
      interruption_count += nodes[node].replica->export_shard(0).timeline_ids.size() > 1;
      nodes[node].write_delay = random.draw_duration(1ms, 40ms);
    }
    run_for(random.draw_duration(0ms, 300ms));
  }
  EXPECT_GT(interruption_count, 10);
  check_only_new_call_exists();
}

TEST_F(ColdStartTest, PowerLossDuringAnyStepNeedsNoOperator) {
  start_cluster(5, 1, 8);
  save_join("alice");
  const auto cut_all_power = [&] {
    for (const Duration delay : {0ms, 20ms, 40ms, 80ms, 120ms}) {
      for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
      for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
      run_for(delay);
    }
    wait_until_all_available();
    run_for(500ms);
    EXPECT_THAT(read_identities(get_node(0)), ElementsAre("alice"));
  };
  for (const uint32_t replica_count : {5, 3, 5, 3}) {
    set_replica_count(replica_count);
    cut_all_power();
  }
  add_node("added");
  cut_all_power();
}

class AdditionTest : public RecoveryFixture {
 protected:
  // Node 3 replaces a replica of the only shard, and is not running yet.
  void SetUp() override {
    start_cluster(3, 3, 1);
    save_join("alice");
    add_node(find_winning_site());
    erase_disk(3);
    kept = list_replicas();
    kept.pop_back();
    leaving = 3 - kept[0] - kept[1];
  }

  std::vector<size_t> kept;
  size_t leaving = 0;
};

TEST_F(AdditionTest, EmptyDiskOfTheAddedNodeCountsAsNoLoss) {
  for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
  erase_disk(kept[0]);
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  EXPECT_THAT(read_identities(3), ElementsAre("alice"));
}

TEST_F(AdditionTest, SecondDiskOfTheAddedNodeCountsAsALoss) {
  kill_node(kept[1]);
  restart_node(kept[0]);
  restart_node(leaving);
  nodes[3].write_delay = 300ms;
  start_node(3);
  // The leaving replica does not learn that the added one votes.
  ASSERT_TRUE(wait_until([&] { return get_status(3).record_count == 1; }, 3s));
  kill_node(leaving);
  nodes[3].write_delay = 2ms;
  ASSERT_TRUE(wait_until([&] { return is_available(3); }, 3s));
  save_join("bob");
  for (const size_t node : {kept[0], size_t{3}}) erase_disk(node);
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  check_stop(3, StopReason::kTooFewIntactDisks, {kept[0], 3});
}

TEST_F(AdditionTest, MostDisksOfThePreviousReplicasMustBeIntact) {
  for (const size_t node : {kept[0], leaving}) erase_disk(node);
  for (size_t node = 0; node < nodes.size(); ++node) restart_node(node);
  check_stop(3, StopReason::kTooFewIntactDisks, {kept[0], leaving, 3});
}

class AbandonedBackupTest : public RecoveryFixture {
 protected:
  // Returns a backup of node 0 with high ballots, and copies earlier files onto all nodes.
  StoredState abandon_history() {
    const std::vector<StoredState> backups = copy_disks();
    for (int count = 0; count < 3; ++count) restore_disks(copy_disks());
    save_join("old");
    save_join("old", "other");
    StoredState backup = copy_disks()[0];
    restore_disks(backups);
    save_join("new");
    return backup;
  }

  // As if the peers had only restarted.
  static StoredState forget_peers(StoredState backup) {
    proto::StoredNode node = parse_stored_node(backup);
    node.clear_peers();
    backup.entries["node"] = node.SerializeAsString();
    return backup;
  }

  void check_stop_until_disk_is_emptied() {
    for (const size_t node : {0, 1}) check_timelines_differ(node, {0});
    restore_disk(0, {});
    check_only_new_call_exists();
  }
};

TEST_F(AbandonedBackupTest, ReplacesNoChangeOfARecoveredMajority) {
  start_cluster();
  restore_disk(0, forget_peers(abandon_history()));
  check_only_new_call_exists();
  restore_disks(copy_disks());
  check_only_new_call_exists();
}

TEST_F(AbandonedBackupTest, KnownIssueTwoCurrentDisksOutvoteItAfterAReboot) {
  start_cluster();
  const StoredState backup = forget_peers(abandon_history());
  cut_power(1);
  restore_disk(0, backup);
  start_node(1);
  const bool has_majority = wait_until([&] { return is_available(1); }, 15s);
  testing::expect_known_issue([&] { EXPECT_TRUE(has_majority); });
}

TEST_F(AbandonedBackupTest, StopsTheShardsIfAPeerRebootsToo) {
  start_cluster();
  const StoredState backup = forget_peers(abandon_history());
  cut_power(1);
  restore_disk(0, backup);
  start_node(1);
  check_stop_until_disk_is_emptied();
}

// The peers take its epochs for their own rollback.
TEST_F(AbandonedBackupTest, StopsTheShardsIfItHasSeenMoreReboots) {
  start_cluster();
  restore_disk(0, abandon_history());
  check_stop_until_disk_is_emptied();
}

TEST_F(AbandonedBackupTest, StopsTheShardsAfterTheClocksWereAhead) {
  start_cluster();
  for (size_t node = 0; node < nodes.size(); ++node) {
    cut_power(node);
    start_node(node);
    nodes[node].replica->set_wall_time(network.now, get_wall_time() + 1h);
  }
  wait_until_all_available();
  restore_disk(0, abandon_history());
  check_stop_until_disk_is_emptied();
}

class ForeignBackupTest : public RecoveryFixture {
 protected:
  // `backup` has high ballots, and is of the previous directory on the same files.
  void SetUp() override {
    start_cluster();
    restore_disks(copy_disks());
    save_join("old");
    save_join("old", "other");
    backup = copy_disks()[0];
    create_new_directory();
    save_join("new");
  }

  void check_backup_is_ignored_until_emptied() {
    run_for(3s);
    EXPECT_EQ(get_status(0).recovered_shard_count, 0);
    EXPECT_EQ(count_stored_calls(0), 2);
    EXPECT_TRUE(get_status(2).peers.at(0).has_directory_mismatch);
    restore_disk(0, {});
  }

  StoredState backup;
};

TEST_F(ForeignBackupTest, IsNotMergedBesideARecoveredMajority) {
  restore_disk(0, backup);
  EXPECT_THAT(read_identities(1), ElementsAre("new"));
  check_backup_is_ignored_until_emptied();
  check_only_new_call_exists();
}

TEST_F(ForeignBackupTest, IsNotMergedWhenAllMachinesReboot) {
  for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
  start_node(1);
  restore_disk(0, backup);
  run_for(3s);
  start_node(2);
  check_backup_is_ignored_until_emptied();
  check_only_new_call_exists();
}

TEST_F(ForeignBackupTest, AndAnEmptyDiskDoNotOutvoteTheThird) {
  kill_node(2);
  restore_disk(1, {});
  restore_disk(0, backup);
  run_for(3s);
  start_node(2);
  check_backup_is_ignored_until_emptied();
  check_stop(0, StopReason::kTooFewIntactDisks, {0, 1});
  for (uint32_t index = 0; index < config->directory.shard_count; ++index)
    restore_shard(index, export_shard(index));
  check_only_new_call_exists();
}

TEST_F(ForeignBackupTest, RefusesAnInstallation) {
  restore_disk(0, backup);
  EXPECT_EQ(install_shard(0, {0, get_status(1).disk.directory_id.value_or(0), 1}),
            InstallResult::kOtherDirectory);
}

TEST_F(ColdStartTest, DiskOfAClusterWithAnotherNameIsRefused) {
  start_cluster(1);
  kill_node(0);
  edit_config([](auto& next) { next.name = "production"; });
  EXPECT_THAT([&] { start_node(0); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("production")));
}

TEST_F(ColdStartTest, BackupOfAShardsOnlyReplicaIsKeptAndCanGrow) {
  start_cluster(3, 1, 1);
  save_join("alice");
  restore_disk(get_node(0), copy_disks()[get_node(0)]);
  EXPECT_THAT(read_identities(get_node(0)), ElementsAre("alice"));
  set_replica_count(3);
  for (size_t node = 0; node < nodes.size(); ++node) restart_node(node);
  EXPECT_THAT(read_identities(get_node(2)), ElementsAre("alice"));
}

TEST_F(ColdStartTest, InstallationIsRefusedBesideAMajorityAndOnOtherNodes) {
  start_cluster(4, 3, 1);
  const std::vector<size_t> replicas = list_replicas();
  const ShardInstallation installation{0, get_status(0).disk.directory_id.value_or(0), 1};
  for (size_t node = 0; node < nodes.size(); ++node) {
    EXPECT_EQ(install_shard(node, installation), std::ranges::count(replicas, node) > 0
                                                     ? InstallResult::kHasMajority
                                                     : InstallResult::kWrongNode);
  }
}

TEST_F(ColdStartTest, InterruptedRestoreMergesNothingAndCanBeRepeated) {
  start_cluster(3, 3, 1);
  save_join("new");
  const ShardContent backup = export_shard(0);
  save_join("later");
  for (const size_t node : {0, 1}) restore_disk(node, {});
  run_for(1s);
  ASSERT_EQ(install_shard(0, {0, get_status(2).disk.directory_id.value_or(0), 1, backup}),
            InstallResult::kInstalled);
  check_stop(0, StopReason::kTimelinesDiffer, {0, 2});
  restore_shard(0, backup);
  check_only_new_call_exists();
  EXPECT_EQ(sum_counter(&ReplicaCounters::rollback_count), 0);
}

TEST_F(ColdStartTest, RestoreStartsNoShardBeforeItHasReachedEveryReplica) {
  start_cluster(3, 3, 1);
  save_join("new");
  const ShardInstallation installation{0, 1, 2, export_shard(0)};
  for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, {});
  for (const size_t node : {0, 1})
    ASSERT_EQ(install_shard(node, installation), InstallResult::kInstalled);
  check_stop(0, StopReason::kTooFewIntactDisks, {2});
  ASSERT_EQ(install_shard(2, installation), InstallResult::kInstalled);
  check_only_new_call_exists();
}

// The disks are in the state that a power loss just after the copies would have left, and no node
// or member has seen the later change.
TEST_F(ColdStartTest, KnownIssueCopiesOfMostDisksLookLikeAPowerLoss) {
  start_cluster();
  save_join("alice");
  cut_power(2);
  const std::vector<StoredState> copies = copy_disks();
  save_join("bob");
  restore_disks(copies);
  const std::vector<std::string> identities = read_identities(0);
  testing::expect_known_issue([&] { EXPECT_THAT(identities, ElementsAre("alice", "bob")); });
}

// The rebooted node cannot tell its disk from a backup that lacks changes of the dead node.
TEST_F(ColdStartTest, KnownIssueRebootBesideADeadNodeBlocksTheShard) {
  start_cluster();
  kill_node(0);
  cut_power(1);
  start_node(1);
  const bool has_majority = wait_until([&] { return is_available(1); }, 15s);
  testing::expect_known_issue([&] { EXPECT_TRUE(has_majority); });
}

}  // namespace
}  // namespace listcast::directory
