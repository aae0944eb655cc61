// Disks of another directory, of an earlier release, or of a node's former machine.
#include "directory/disk_identity.h"

#include "directory/register_store.h"
#include "directory/replication.pb.h"
#include "tests/support/known_issue.h"
#include "tests/unit/directory/placement_fixture.h"

namespace listcast::directory {
namespace {

constexpr int kCallCount = 32;

class DiskIdentityTest : public PlacementFixture {
 protected:
  void wait_until_all_available() {
    for (size_t node = 0; node < nodes.size(); ++node)
      ASSERT_TRUE(wait_until([&] { return is_available(node); }, 5s)) << node;
  }

  // Returns a backup of node 0 with high ballots, and starts a new directory on the same files.
  StoredState rebuild_directory() {
    start_cluster();
    for (size_t node = 0; node < nodes.size(); ++node) restart_node(node);
    wait_until_all_available();
    save_join("old");
    save_join("old", "other");
    cut_power(0);
    StoredState backup = nodes[0].disk;
    for (size_t node = 0; node < nodes.size(); ++node) erase_disk(node);
    for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
    wait_until_all_available();
    save_join("new");
    return backup;
  }

  void restore_disk(size_t node, const StoredState& backup) {
    kill_node(node);
    nodes[node].disk = backup;
    start_node(node);
  }

  void check_only_new_call_exists() {
    wait_until_all_available();
    run_for(5s);
    for (size_t node = 0; node < nodes.size(); ++node) {
      EXPECT_EQ(get_status(node).call_count, 1);
      EXPECT_THAT(read_identities(node), ElementsAre("new"));
    }
  }

  // Leaves the fields that 0.4.0 stored, or without `has_lineage` those of 0.3.0.
  static void downgrade_disk(StoredState& disk, bool has_lineage = true) {
    proto::StoredNode node;
    ASSERT_TRUE(node.ParseFromString(disk.entries.at("node")));
    proto::StoredNode old_node;
    old_node.set_name(node.name());
    old_node.set_placement_hash(node.placement_hash());
    old_node.set_counter_ceiling(node.counter_ceiling());
    old_node.set_position(node.position());
    if (has_lineage) old_node.set_lineage_id(node.lineage_id());
    disk.entries["node"] = old_node.SerializeAsString();
  }

  // As if the node had run 0.4.0 until now.
  void restart_without_id(size_t node) {
    kill_node(node);
    downgrade_disk(nodes[node].disk);
    start_node(node);
  }

  // Saves calls in a new cluster, and returns its disks as 0.4.0
  // would have left them. All nodes are stopped.
  std::vector<StoredState> create_disks_of_earlier_release(uint32_t node_count,
                                                           uint32_t replica_count = 3) {
    start_cluster(node_count, replica_count, 16);
    for (int index = 0; index < kCallCount; ++index) {
      save_join("alice", std::to_string(index));
      clients.back().port->is_stopped = true;
    }
    std::vector<StoredState> disks;
    for (size_t node = 0; node < nodes.size(); ++node) {
      kill_node(node);
      downgrade_disk(disks.emplace_back(nodes[node].disk));
    }
    return disks;
  }

  int count_existing_calls() {
    int call_count = 0;
    for (int index = 0; index < kCallCount; ++index) {
      const std::string name = std::to_string(index);
      const auto result = run_admin_request(get_node(0, name), {AdminRequest::Action::kShow, name});
      call_count += result.roster.members.empty() ? 0 : 1;
    }
    return call_count;
  }

  void check_all_disks_have_one_id() {
    for (const TestNode& node : nodes)
      EXPECT_TRUE(wait_until([&] { return !parse_stored_node(node.disk).is_upgrading(); }, 5s));
    const uint64_t directory_id = parse_stored_node(nodes[0].disk).directory_id();
    EXPECT_NE(directory_id, 0);
    for (const TestNode& node : nodes)
      EXPECT_EQ(parse_stored_node(node.disk).directory_id(), directory_id);
  }

  void check_all_calls_exist() {
    ASSERT_NO_FATAL_FAILURE(wait_until_all_available());
    for (int index = 0; index < kCallCount; ++index) {
      const std::string name = std::to_string(index);
      ASSERT_THAT(read_identities(get_node(0, name), name), ElementsAre("alice"));
    }
    check_all_disks_have_one_id();
    for (const TestNode& node : nodes) EXPECT_EQ(node.archive_count, 0);
  }

  // Leaves node 0 rolled back with its restart marker, and bob on node 1 alone. All are stopped.
  void lose_join_of_bob() {
    start_cluster();
    save_join("alice");
    run_for(2s);
    const StoredState image = nodes[0].disk;
    kill_node(2);
    save_join("bob");
    run_for(2s);
    kill_node(0);
    kill_node(1);
    nodes[0].disk = image;
  }

  // Node 2 starts a round as soon as it reaches node 0, and node 1 is connected 500 ms later.
  void check_late_witness() {
    heal_network();
    isolate_host(nodes[1].peer_port);
    ASSERT_TRUE(wait_until([&] { return get_status(2).peers.at(0).is_reachable; }, 1s));
    nodes[2].replica->submit_admin_request(network.now, {AdminRequest::Action::kShow, "call"},
                                           [](auto&) {});
    run_for(500ms);
    heal_network();
    wait_until_all_available();
    EXPECT_THAT(read_identities(2), ElementsAre("alice", "bob"));
  }

  // `clock_offset` applies to all nodes while node 0 moves to its second machine.
  void check_former_machine_recovers(Duration clock_offset) {
    start_cluster();
    save_join("alice");
    kill_node(0);
    const StoredState former_machine = nodes[0].disk;
    // The second replacement makes node 2 forget the former machine's lineage.
    for (const size_t node : {0, 2}) {
      erase_disk(node);
      start_node(node);
      for (TestNode& each : nodes)
        each.replica->set_wall_time(network.now, get_wall_time() + clock_offset);
      wait_until_all_available();
      run_for(1s);
    }
    kill_node(2);
    save_join("bob");
    kill_node(1);
    restore_disk(0, former_machine);
    start_node(2);
    EXPECT_FALSE(wait_until([&] { return is_available(2); }, 5s));
    start_node(1);
    EXPECT_THAT(read_identities(2), ElementsAre("alice", "bob"));
  }

  // Commits a round through node 2, if it has a majority.
  void try_join(const std::string& identity) {
    TestClient& client = start_join(make_token(identity));
    wait_for_result(client, client.join_id);
    client.port->is_stopped = true;
  }
};

TEST_F(DiskIdentityTest, BackupFromBeforeARebuildIsNotMerged) {
  restore_disk(0, rebuild_directory());
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, BackupOfAnEarlierReleaseFromBeforeARebuildIsNotMerged) {
  StoredState backup = rebuild_directory();
  downgrade_disk(backup);
  restore_disk(0, backup);
  check_only_new_call_exists();
}

class EmptyStartTest : public DiskIdentityTest {
 protected:
  void start_calls(bool stops_clients) {
    start_cluster(5, 3, 16);
    for (int index = 0; index < kCallCount; ++index) {
      save_join("alice", std::to_string(index));
      clients.back().port->is_stopped = stops_clients;
    }
    run_for(2s);
  }

  void kick_eve() {
    kicked_token = make_token("eve", "0");
    join("eve", "0");
    run_admin_request(get_node(0, "0"), {AdminRequest::Action::kKick, "0", "eve"});
    run_for(2s);
  }

  // Restarts the replicas of the call "0" with empty disks.
  void replace_disks() {
    for (size_t slot = 0; slot < 3; ++slot) disks[get_node(slot, "0")];
    for (auto& [node, disk] : disks) {
      cut_power(node);
      disk = nodes[node].disk;
      erase_disk(node);
    }
    for (const auto& [node, disk] : disks) start_node(node);
    wait_until_all_available();
  }

  void return_disks(Duration interval) {
    for (const auto& [node, disk] : disks) {
      run_for(interval);
      restore_disk(node, disk);
      wait_until_all_available();
    }
  }

  RefusalReason try_kicked_token() {
    TestClient& client = start_join(kicked_token);
    return wait_for_result(client, client.join_id).reason;
  }

  std::map<size_t, StoredState> disks;
  std::string kicked_token;
};

TEST_F(EmptyStartTest, DisksThatReturnOneByOneAfterAnEmptyStartKeepTheirCalls) {
  start_calls(/*stops_clients=*/true);
  replace_disks();
  return_disks(2s);
  EXPECT_EQ(count_existing_calls(), kCallCount);
}

TEST_F(EmptyStartTest, DisksThatReturnOneByOneKeepRunningCalls) {
  start_calls(/*stops_clients=*/false);
  kick_eve();
  replace_disks();
  for (const auto& [node, disk] : disks) restart_node(node);
  // Every client polls within this interval.
  return_disks(30s);
  EXPECT_EQ(count_existing_calls(), kCallCount);
  for (int index = 0; index < kCallCount; ++index) EXPECT_FALSE(clients[index].removal) << index;
  EXPECT_EQ(try_kicked_token(), RefusalReason::kInvalidToken);
}

// The read commits an empty roster, whose ballot outranks those of the disks.
TEST_F(EmptyStartTest, KnownIssueCallThatIsUsedBeforeItsDisksReturnIsLost) {
  start_calls(/*stops_clients=*/false);
  replace_disks();
  ASSERT_THAT(read_identities(get_node(0, "0"), "0"), IsEmpty());
  return_disks(2s);
  const int call_count = count_existing_calls();
  EXPECT_GE(call_count, kCallCount - 1);
  testing::expect_known_issue([&] { EXPECT_EQ(call_count, kCallCount); });
}

TEST_F(EmptyStartTest, MemberIsRemovedIfNoDiskReturns) {
  start_calls(/*stops_clients=*/false);
  replace_disks();
  for (TestNode& node : nodes) node.replica->set_wall_time(network.now, get_wall_time() + 2h);
  run_for(30s);
  EXPECT_TRUE(clients[0].removal);
}

// The step leaves the restored disks' shard unsettled, as an empty disk's is.
TEST_F(EmptyStartTest, RestoreFromBeforeAStepRemovesTheMembersOfALostCall) {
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

class AbandonedBackupTest : public DiskIdentityTest {
 protected:
  StoredState abandon_backup() {
    start_cluster();
    return abandon_history();
  }

  // Returns a backup of node 0 with high ballots, and restores all nodes from earlier backups.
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

  // The call "other" of the abandoned history returns, which is a known issue.
  void check_saved_call_is_unchanged() {
    wait_until_all_available();
    run_for(5s);
    for (size_t node = 0; node < nodes.size(); ++node) {
      testing::expect_known_issue([&] { EXPECT_EQ(get_status(node).call_count, 1); });
      EXPECT_EQ(get_status(node).call_count, 2);
      EXPECT_THAT(read_identities(node), ElementsAre("new"));
    }
  }
};

TEST_F(AbandonedBackupTest, ReplacesNoChangeOfARecoveredMajority) {
  StoredState backup = abandon_backup();
  // As if the peers had only restarted.
  proto::StoredNode node = parse_stored_node(backup);
  node.clear_peers();
  backup.entries["node"] = node.SerializeAsString();
  restore_disk(0, backup);
  check_saved_call_is_unchanged();
}

TEST_F(AbandonedBackupTest, BackupOfAnEarlierUpgradeRollsBackNoPeer) {
  StoredState backup = abandon_backup();
  proto::StoredNode node = parse_stored_node(backup);
  for (auto& peer : *node.mutable_peers()) peer.mutable_seen_position()->set_latest_epoch(1);
  backup.entries["node"] = node.SerializeAsString();
  kill_node(0);
  for (const size_t index : {1, 2}) {
    kill_node(index);
    node = parse_stored_node(nodes[index].disk);
    node.clear_lineage_epoch();
    node.clear_peers();
    nodes[index].disk.entries["node"] = node.SerializeAsString();
    start_node(index);
  }
  run_for(1s);
  restore_disk(0, backup);
  check_saved_call_is_unchanged();
}

TEST_F(AbandonedBackupTest, BackupThatHasSeenMoreRebootsRollsBackNoPeer) {
  restore_disk(0, abandon_backup());
  check_saved_call_is_unchanged();
  EXPECT_EQ(sum_counter(&ReplicaCounters::rollback_count), 0);
}

// The clocks are behind every epoch, so an epoch only counts the reboots that the disks know.
TEST_F(AbandonedBackupTest, KnownIssueAbandonedBackupIsMergedAfterTheClocksWereAhead) {
  start_cluster();
  for (size_t node = 0; node < nodes.size(); ++node) {
    cut_power(node);
    start_node(node);
    nodes[node].replica->set_wall_time(network.now, get_wall_time() + 1h);
  }
  wait_until_all_available();
  restore_disk(0, abandon_history());
  run_for(5s);
  const std::vector<std::string> identities = read_identities(0);
  testing::expect_known_issue([&] { EXPECT_THAT(identities, ElementsAre("new")); });
}

// No majority is recovered, so the highest ballots win, which are those of the backup.
TEST_F(AbandonedBackupTest, KnownIssueAbandonedBackupIsMergedIfAPeerRebootsToo) {
  const StoredState backup = abandon_backup();
  cut_power(1);
  restore_disk(0, backup);
  start_node(1);
  const std::vector<std::string> identities = read_identities(0);
  testing::expect_known_issue([&] { EXPECT_THAT(identities, ElementsAre("new")); });
}

TEST_F(DiskIdentityTest, ForeignBackupIsNotMergedWhenAllMachinesReboot) {
  const StoredState backup = rebuild_directory();
  for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
  start_node(1);
  restore_disk(0, backup);
  run_for(3s);
  start_node(2);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, ForeignBackupAndAnEmptyDiskDoNotOutvoteTheThird) {
  const StoredState backup = rebuild_directory();
  kill_node(2);
  erase_disk(1);
  start_node(1);
  restore_disk(0, backup);
  run_for(3s);
  start_node(2);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, DiskOfAClusterWithAnotherNameIsRefused) {
  start_cluster(1);
  kill_node(0);
  edit_config([](auto& next) { next.name = "production"; });
  EXPECT_THAT([&] { start_node(0); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("production")));
}

TEST_F(DiskIdentityTest, DisksOfAnEarlierReleaseOpenWholeAndThenRejectAForeignBackup) {
  const StoredState backup = rebuild_directory();
  for (size_t node = 0; node < nodes.size(); ++node) {
    cut_power(node);
    downgrade_disk(nodes[node].disk);
  }
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  check_only_new_call_exists();
  restore_disk(0, backup);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, PowerLossWhileTheIdSpreadsAfterAnUpgradeLosesNoCall) {
  const std::vector<StoredState> disks = create_disks_of_earlier_release(7);
  // The replicas of one call lose power, with or without the node that draws the id.
  for (const bool has_first_node : {false, true}) {
    std::set<size_t> failing_nodes;
    for (int index = 0; failing_nodes.empty() || failing_nodes.contains(0) != has_first_node;
         ++index) {
      ASSERT_LT(index, kCallCount);
      const std::string name = std::to_string(index);
      failing_nodes = {get_node(0, name), get_node(1, name), get_node(2, name)};
    }
    const auto is_failing = [&](const SocketAddress& address) {
      return std::ranges::any_of(
          failing_nodes, [&](size_t node) { return nodes[node].peer_port->address == address; });
    };
    for (Duration delay = 10ms; delay <= 100ms; delay += 10ms) {
      SCOPED_TRACE(::testing::Message() << has_first_node << " " << delay / 1ms << " ms");
      for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, disks[node]);
      run_for(delay);
      should_drop = [&](const MemoryNetwork::Datagram& datagram) {
        return is_failing(datagram.source) != is_failing(datagram.destination);
      };
      run_for(200ms);
      for (const size_t node : failing_nodes) cut_power(node);
      should_drop = nullptr;
      run_for(2s);
      // Each hears the other side before it can recover.
      for (const size_t node : failing_nodes) {
        start_node(node);
        run_for(500ms);
        cut_power(node);
      }
      for (const size_t node : failing_nodes) start_node(node);
      check_all_calls_exist();
    }
  }
}

TEST_F(DiskIdentityTest, UpgradeEndsWithEmptyDisks) {
  const std::vector<StoredState> disks = create_disks_of_earlier_release(3);
  for (const Duration delay : {1ms, 50ms}) {
    network.delay = delay;
    for (unsigned empty_mask = 1; empty_mask < 7; ++empty_mask) {
      for (const bool is_current : {false, true}) {
        SCOPED_TRACE(::testing::Message()
                     << delay / 1ms << " ms, " << empty_mask << " " << is_current);
        for (size_t node = 0; node < nodes.size(); ++node) {
          restore_disk(node, (empty_mask >> node & 1) != 0
                                 ? StoredState{}
                                 : StoredState{disks[node].entries, is_current});
        }
        check_all_calls_exist();
      }
    }
  }
}

TEST_F(DiskIdentityTest, UpgradeOfSingleReplicasEndsWithAnEmptyFirstNode) {
  std::vector<StoredState> disks = create_disks_of_earlier_release(3, 1);
  disks[0] = {};
  for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, disks[node]);
  wait_until_all_available();
}

class RandomUpgradeTest : public DiskIdentityTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomUpgradeTest, ::testing::Range(0, 20));

// Any nodes crash, lose power or are cut off while the id spreads, and one loses its disk
// repeatedly.
TEST_P(RandomUpgradeTest, EndsWithOneIdAndEveryDisk) {
  SeededRandom faults(GetParam());
  const std::vector<StoredState> disks = create_disks_of_earlier_release(3 + GetParam() % 5);
  const size_t unreliable_node = faults() % 2 == 0 ? 0 : faults() % nodes.size();
  network.delay = faults.draw_duration(1ms, 50ms);
  for (size_t node = 0; node < nodes.size(); ++node) {
    nodes[node].write_delay = faults.draw_duration(1ms, faults() % 4 == 0 ? 200ms : 5ms);
    restore_disk(node, disks[node]);
  }
  const auto list_identities = [&] {
    std::vector<std::pair<uint64_t, bool>> identities;
    for (const TestNode& node : nodes) {
      const proto::StoredNode stored = parse_stored_node(node.disk);
      identities.emplace_back(stored.directory_id(), stored.is_upgrading());
    }
    return identities;
  };
  for (int step = 0; step < 30; ++step) {
    // The next faults follow the protocol's next write.
    wait_until([&, previous = list_identities()] { return list_identities() != previous; }, 1s);
    heal_network();
    const bool has_faults = faults() % 3 == 0;
    for (size_t node = 0; node < nodes.size(); ++node) {
      const uint64_t fault = has_faults ? faults() % 8 : UINT64_MAX;
      if (fault == 0) kill_node(node);
      if (fault == 1 || fault == 2) cut_power(node);
      if (fault == 3) isolate_host(nodes[node].peer_port);
      if ((fault == 4 || fault == 5) && node == unreliable_node) erase_disk(node);
      if (!nodes[node].replica && faults() % 3 != 0) start_node(node);
    }
  }
  heal_network();
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (!nodes[node].replica) start_node(node);
  }
  run_for(3s);
  check_all_calls_exist();
}

TEST_P(RandomUpgradeTest, RestoreOfBackupsFromBothReleasesBlocksNoNode) {
  SeededRandom faults(GetParam());
  const std::vector<StoredState> old_disks = create_disks_of_earlier_release(5 + GetParam() % 3);
  std::vector<StoredState> backups = copy_disks();
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (faults() % 2 == 0) backups[node].entries = old_disks[node].entries;
  }
  for (uint64_t empty_count = faults() % 3; empty_count > 0; --empty_count)
    backups[faults() % nodes.size()] = {};
  network.delay = faults.draw_duration(1ms, 50ms);
  const Duration max_start_interval = faults() % 2 == 0 ? 10ms : 1000ms;
  for (size_t node = 0; node < nodes.size(); ++node) {
    restore_disk(node, backups[node]);
    run_for(faults.draw_duration(0ms, max_start_interval));
  }
  run_for(3s);
  ASSERT_NO_FATAL_FAILURE(wait_until_all_available());
  check_all_disks_have_one_id();
  for (int index = 0; index < kCallCount; ++index) {
    const std::string name = std::to_string(index);
    for (const size_t rank : {0, 1, 2}) {
      const size_t node = get_node(rank, name);
      if (backups[node].entries.empty()) continue;
      EXPECT_THAT(read_identities(node, name), ElementsAre("alice"));
    }
  }
}

TEST_F(DiskIdentityTest, RestoreOfBackupsFromBothReleasesLosesNoCall) {
  const std::vector<StoredState> old_disks = create_disks_of_earlier_release(7);
  std::vector<StoredState> backups = copy_disks();
  for (const size_t rank : {0, 1, 2})
    backups[get_node(rank, "0")].entries = old_disks[get_node(rank, "0")].entries;
  // Each node hears the majority with the id before it can recover.
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (parse_stored_node(backups[node]).directory_id() != 0) restore_disk(node, backups[node]);
  }
  for (const size_t rank : {0, 1, 2}) {
    restore_disk(get_node(rank, "0"), backups[get_node(rank, "0")]);
    run_for(1s);
  }
  ASSERT_NO_FATAL_FAILURE(wait_until_all_available());
  EXPECT_EQ(count_existing_calls(), kCallCount);
}

// Neither half of the nodes can show that the other half has foreign disks.
TEST_F(DiskIdentityTest, RestoreOfEquallyManyBackupsFromBothReleasesBlocksNoNode) {
  const std::vector<StoredState> old_disks = create_disks_of_earlier_release(6);
  const std::vector<StoredState> backups = copy_disks();
  std::vector<size_t> blocked_nodes;
  for (int index = 0; index < kCallCount && blocked_nodes.empty(); ++index) {
    for (size_t node = 0; node < nodes.size(); ++node) kill_node(node);
    for (const size_t rank : {0, 1, 2}) {
      const size_t node = get_node(rank, std::to_string(index));
      restore_disk(node, {old_disks[node].entries, false});
    }
    run_for(1s);
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (!nodes[node].replica) restore_disk(node, backups[node]);
    }
    run_for(8s);
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (!is_available(node) && parse_stored_node(nodes[node].disk).directory_id() != 0)
        blocked_nodes.push_back(node);
    }
  }
  EXPECT_THAT(blocked_nodes, IsEmpty());
  check_all_calls_exist();
}

TEST_F(DiskIdentityTest, TwoBackupsOfAnEarlierReleaseDoNotOutvoteARebootedNode) {
  start_cluster();
  std::vector<StoredState> backups = copy_disks();
  save_join("new");
  run_for(1s);
  for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
  for (const size_t node : {1, 2}) {
    downgrade_disk(backups[node]);
    restore_disk(node, backups[node]);
  }
  start_node(0);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, ForeignBackupOnTheLastNodeOfAnUpgradeIsNotMerged) {
  restore_disk(0, rebuild_directory());
  for (const size_t node : {1, 2}) restart_without_id(node);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, ForeignBackupIsNotMergedAfterAPowerLossInTheUpgrade) {
  const StoredState backup = rebuild_directory();
  restore_disks(copy_disks());
  kill_node(0);
  for (const size_t node : {1, 2}) restart_without_id(node);
  run_for(2s);
  restore_disk(0, backup);
  check_only_new_call_exists();
}

// The other nodes have no id or have one, and all but one of them may reboot.
TEST_P(RandomUpgradeTest, OneForeignBackupIsArchived) {
  SeededRandom faults(GetParam());
  const std::vector<StoredState> old_disks = create_disks_of_earlier_release(3 + GetParam() % 5);
  const size_t foreign_node = faults() % nodes.size();
  const bool is_upgrade = faults() % 2 == 0;
  StoredState backup = copy_disks()[foreign_node];
  if (!is_upgrade && faults() % 2 == 0) backup.entries = old_disks[foreign_node].entries;
  restore_disks(std::vector<StoredState>(nodes.size()));
  if (faults() % 2 == 0) restore_disks(copy_disks());
  run_for(1s);
  for (size_t node = 0; node < nodes.size(); ++node) kill_node(node);
  network.delay = faults.draw_duration(1ms, 50ms);
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (is_upgrade) downgrade_disk(nodes[node].disk);
    if (node != (foreign_node + 1) % nodes.size() && faults() % 3 == 0) cut_power(node);
    if (node == foreign_node) nodes[node].disk = backup;
    start_node(node);
    run_for(faults.draw_duration(0ms, 500ms));
  }
  run_for(3s);
  ASSERT_NO_FATAL_FAILURE(wait_until_all_available());
  check_all_disks_have_one_id();
  for (size_t node = 0; node < nodes.size(); ++node) {
    EXPECT_EQ(get_status(node).call_count, 0);
    EXPECT_EQ(nodes[node].archive_count, node == foreign_node ? 1 : 0);
  }
}

TEST_F(DiskIdentityTest, NodeThatMissedADowngradeAndTheNextUpgradeRecovers) {
  start_cluster();
  cut_power(2);
  for (const size_t node : {0, 1}) restart_without_id(node);
  save_join("new");
  start_node(2);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, ForeignBackupOfAnEarlierReleaseIsNotMergedBesideTwoEmptyDisks) {
  const std::vector<StoredState> backups = create_disks_of_earlier_release(5);
  for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, {});
  wait_until_all_available();
  run_for(2s);
  for (const size_t rank : {0, 1}) restore_disk(get_node(rank), {});
  restore_disk(get_node(2), {backups[get_node(2)].entries, false});
  wait_until_all_available();
  run_for(5s);
  for (size_t node = 0; node < nodes.size(); ++node) EXPECT_EQ(get_status(node).call_count, 0);
}

// Only the origins differ from those in TwoBackupsOfAnEarlierReleaseDoNotOutvoteARebootedNode.
TEST_F(DiskIdentityTest, ForeignBackupIsNotMergedWhenAllMachinesRebootInAnUpgrade) {
  const StoredState backup = rebuild_directory();
  for (size_t node = 0; node < nodes.size(); ++node) cut_power(node);
  for (const size_t node : {1, 2}) restart_without_id(node);
  restore_disk(0, backup);
  check_only_new_call_exists();
}

// Nodes 0 and 1 have returned to 0.4.0, which sends no claim, and node 0 reboots into 0.5.0.
TEST_F(DiskIdentityTest, RebootIntoASecondUpgradeNeedsOnlyOnePeerWithTheId) {
  start_cluster();
  const NodeContext peer_context(network.now, make_options(2), 0, random);
  DiskIdentity peer(peer_context);
  peer.load_identity(parse_stored_node(nodes[2].disk));
  const NodeContext context(network.now, make_options(0), 0, random);
  DiskIdentity identity(context);
  downgrade_disk(nodes[0].disk);
  identity.load_identity(parse_stored_node(nodes[0].disk));
  identity.observe_claim(1, {});
  identity.observe_claim(2, peer.make_claim(0));
  EXPECT_TRUE(identity.matches_peer(2));
  EXPECT_FALSE(identity.is_foreign());
}

TEST_F(DiskIdentityTest, TwoReplicasThatRebootIntoASecondUpgradeKeepWhatTheThirdLacks) {
  start_cluster(5, 3, 16);
  kill_node(get_node(2));
  save_join("alice");
  for (const size_t rank : {0, 1}) cut_power(get_node(rank));
  start_node(get_node(2));
  for (const size_t rank : {0, 1}) restart_without_id(get_node(rank));
  EXPECT_THAT(read_identities(get_node(2)), ElementsAre("alice"));
}

TEST_F(DiskIdentityTest, UpgradedDirectoryRejectsAForeignBackupOfAnEarlierRelease) {
  StoredState backup = rebuild_directory();
  downgrade_disk(backup);
  for (size_t node = 0; node < nodes.size(); ++node) {
    kill_node(node);
    downgrade_disk(nodes[node].disk);
  }
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  check_only_new_call_exists();
  restore_disk(0, backup);
  check_only_new_call_exists();
}

TEST_F(DiskIdentityTest, DiskWithoutALineageGetsAHandover) {
  start_cluster(5, 5, 16);
  save_join("alice");
  for (size_t node = 0; node < nodes.size(); ++node) {
    kill_node(node);
    downgrade_disk(nodes[node].disk, /*has_lineage=*/false);
  }
  set_replica_count(3);
  for (size_t node = 1; node < nodes.size(); ++node) start_node(node);
  for (size_t node = 1; node < nodes.size(); ++node)
    EXPECT_TRUE(wait_until([&] { return is_available(node); }, 5s));
}

TEST_F(DiskIdentityTest, BackupOfAShardsOnlyReplicaIsKeptAndCanGrow) {
  start_cluster(3, 1, 1);
  save_join("alice");
  const size_t owner = get_node(0);
  cut_power(owner);
  StoredState backup = nodes[owner].disk;
  for (const bool is_rebuilt : {false, true}) {
    for (size_t node = 0; is_rebuilt && node < nodes.size(); ++node) erase_disk(node);
    for (size_t node = 0; is_rebuilt && node < nodes.size(); ++node) start_node(node);
    run_for(2s);
    // The peers answer before the first write completes.
    nodes[owner].write_delay = 500ms;
    restore_disk(owner, backup);
    if (!is_rebuilt) downgrade_disk(nodes[owner].disk);
    restart_node(owner);
    run_for(2s);
    nodes[owner].write_delay = 2ms;
    EXPECT_THAT(read_identities(owner), ElementsAre("alice"));
  }
  set_replica_count(3);
  for (size_t node = 0; node < nodes.size(); ++node) restart_node(node);
  EXPECT_THAT(read_identities((owner + 1) % 3), ElementsAre("alice"));
}

TEST_F(DiskIdentityTest, NodeThatIsDeadAtTheFirstStartCanBeRemoved) {
  start_cluster(4, 3, 16);
  for (size_t node = 0; node < nodes.size(); ++node) erase_disk(node);
  for (size_t node = 1; node < nodes.size(); ++node) start_node(node);
  run_for(2s);
  remove_node(0);
  for (size_t node = 1; node < nodes.size(); ++node) {
    EXPECT_NO_THROW(nodes[node].replica->needs_restart(make_options(node)));
    restart_node(node);
  }
  EXPECT_TRUE(wait_until([&] { return is_available(1); }, 3s));
}

TEST_F(DiskIdentityTest, NodeThatReturnsToItsFormerMachineRecoversBeforeItVotes) {
  check_former_machine_recovers(0s);
}

TEST_F(DiskIdentityTest, FormerMachineIsDetectedAfterAllClocksWereSetBack) {
  check_former_machine_recovers(-24h);
}

// Donors of release 0.4.0 report neither an epoch nor a time.
TEST_F(DiskIdentityTest, SlowClockDuringAnUpgradeCausesNoRollback) {
  start_cluster(5);
  for (size_t node = 0; node < nodes.size(); ++node) {
    kill_node(node);
    downgrade_disk(nodes[node].disk);
  }
  nodes[0].disk.is_current = false;
  for (size_t node = 0; node < 4; ++node) start_node(node);
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 5s));
  run_for(2s);
  kill_node(1);
  erase_disk(0);
  for (const size_t node : {2, 3}) restart_without_id(node);
  for (const size_t node : {0, 4}) start_node(node);
  for (const size_t node : {0, 2, 3, 4})
    nodes[node].replica->set_wall_time(network.now, get_wall_time() - 1h);
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 5s));
  start_node(1);
  run_for(2s);
  EXPECT_EQ(sum_counter(&ReplicaCounters::rollback_count), 0);
}

TEST_F(DiskIdentityTest, RestoredMemoryIsDetectedByAWitnessThatAnswersLast) {
  lose_join_of_bob();
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  check_late_witness();
}

TEST_F(DiskIdentityTest, RestoredMemoryIsDetectedWhenAPartitionEndsLastForTheWitness) {
  lose_join_of_bob();
  for (size_t node = 0; node < nodes.size(); ++node) {
    isolate_host(nodes[node].peer_port);
    start_node(node);
  }
  run_for(10s);
  check_late_witness();
}

TEST_F(DiskIdentityTest, RestoredMemoryIsDetectedByAWitnessThatOnlyTheThirdNodeReaches) {
  lose_join_of_bob();
  should_drop = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source == nodes[1].peer_port->address &&
           datagram.destination == nodes[0].peer_port->address;
  };
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  EXPECT_TRUE(wait_until([&] { return get_status(0).counters.rollback_count == 1; }, 900ms));
}

// Nodes 0 and 2 are in the state that they would have if bob had never joined.
TEST_F(DiskIdentityTest, KnownIssueRestoredMemoryWhileItsOnlyWitnessIsDown) {
  lose_join_of_bob();
  start_node(0);
  start_node(2);
  run_for(3s);
  try_join("carol");
  start_node(1);
  wait_until_all_available();
  const std::vector<std::string> identities = read_identities(1);
  testing::expect_known_issue([&] { EXPECT_THAT(identities, ::testing::Contains("bob")); });
}

// The rebooted node cannot tell its disk from a backup that lacks changes of the dead node.
TEST_F(DiskIdentityTest, KnownIssueRebootBesideADeadNodeBlocksTheShard) {
  start_cluster();
  kill_node(0);
  cut_power(1);
  start_node(1);
  const bool has_majority = wait_until([&] { return is_available(1); }, 15s);
  testing::expect_known_issue([&] { EXPECT_TRUE(has_majority); });
}

}  // namespace
}  // namespace listcast::directory
