// Disks that earlier releases wrote. tests/e2e/test_stored_data.py opens real ones.
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

constexpr size_t kCallCount = 16;

class UpgradeTest : public RecoveryFixture {
 protected:
  // Returns the disks with only the fields that release 0.`minor_version`.0 stored.
  std::vector<StoredState> copy_disks_of_release(int minor_version) const {
    std::vector<StoredState> disks = copy_disks();
    for (size_t index = 0; index < disks.size(); ++index) {
      for (auto& [key, bytes] : disks[index].entries) {
        proto::StoredShard shard;
        if (!key.starts_with("shard/") || !shard.ParseFromString(bytes)) continue;
        shard.clear_timeline();
        if (minor_version < 5) shard.clear_handover();
        bytes = shard.SerializeAsString();
      }
      proto::StoredNode node = parse_stored_node(disks[index]);
      node.clear_disk_id();
      node.clear_initialization_nonce();
      if (minor_version < 5) remove_directory_id(node, get_status(index).peers);
      if (minor_version < 4) {
        node.clear_lineage_id();
        node.clear_peers();
      }
      disks[index].entries["node"] = node.SerializeAsString();
    }
    return disks;
  }

  // Release 0.4.0 connects only the nodes that share a shard.
  static void remove_directory_id(proto::StoredNode& node, const std::vector<PeerStatus>& peers) {
    node.clear_directory_id();
    node.clear_lineage_epoch();
    for (proto::StoredNode::Peer peer : std::exchange(*node.mutable_peers(), {})) {
      peer.mutable_seen_position()->clear_latest_lineage_id();
      peer.mutable_seen_position()->clear_latest_epoch();
      if (std::ranges::count(peers, peer.name(), &PeerStatus::name) > 0) *node.add_peers() = peer;
    }
  }

  void save_calls() {
    for (size_t index = 0; index < kCallCount; ++index) save_join("alice", format_call_name(index));
    run_for(1s);
  }

  void check_all_calls_exist() {
    ASSERT_NO_FATAL_FAILURE(wait_until_all_available());
    for (size_t index = 0; index < kCallCount; ++index) {
      const std::string name = format_call_name(index);
      ASSERT_THAT(read_identities(get_node(0, name), name), ElementsAre("alice"));
    }
  }
};

// The parameter is the release's minor version.
class ReleaseTest : public UpgradeTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Releases, ReleaseTest, ::testing::Values(3, 4, 5));

TEST_P(ReleaseTest, OpensWholeDespiteCrashesPowerLossesAndOneLostDisk) {
  start_cluster(6, 3, 8);
  save_calls();
  const std::vector<StoredState> disks = copy_disks_of_release(GetParam());
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    const size_t unreliable_node = random.draw_below(nodes.size());
    network.delay = random.draw_duration(1ms, 50ms);
    for (size_t node = 0; node < nodes.size(); ++node)
      restore_disk(node, {disks[node].entries, random() % 2 == 0});
    for (int event = 0; event < 10; ++event) {
      const size_t node = random.draw_below(nodes.size());
      run_for(random.draw_duration(0ms, 8 * network.delay));
      if (random() % 2 == 0) cut_power(node);
      if (node == unreliable_node) erase_disk(node);
      restart_node(node);
    }
    ASSERT_NO_FATAL_FAILURE(check_all_calls_exist());
  }
}

TEST_P(ReleaseTest, UpgradeWithoutARebootFencesEveryEarlierFile) {
  start_cluster();
  const std::vector<StoredState> disks = copy_disks_of_release(GetParam());
  for (size_t node = 0; node < nodes.size(); ++node)
    restore_disk(node, {disks[node].entries, true});
  EXPECT_EQ(get_status(0).recovered_shard_count, get_status(0).shard_count);
  run_for(1s);
  save_join("new");
  cut_power(1);
  // As after a reboot in between, the peers' positions say nothing about this file.
  StoredState earlier_disk = disks[0];
  proto::StoredNode record = parse_stored_node(earlier_disk);
  if (record.lineage_id() != 0) record.set_lineage_id(record.lineage_id() + 2);
  earlier_disk.entries["node"] = record.SerializeAsString();
  restore_disk(0, earlier_disk);
  start_node(1);
  check_timelines_differ(0, {0});
  restore_disk(0, {});
  check_only_new_call_exists();
}

TEST_P(ReleaseTest, UnchangedFileFromBeforeTheUpgradeLosesNoLaterJoin) {
  start_cluster();
  const std::vector<StoredState> disks = copy_disks_of_release(GetParam());
  for (size_t node = 0; node < nodes.size(); ++node)
    restore_disk(node, {disks[node].entries, true});
  run_for(1s);
  save_join("new");
  cut_power(1);
  restore_disk(0, disks[0]);
  start_node(1);
  // Only release 0.3.0 stored no lineage, by which the peers recognize an old file.
  if (GetParam() == 3) {
    check_timelines_differ(0, {0});
    restore_disk(0, {});
  }
  check_only_new_call_exists();
}

TEST_P(ReleaseTest, MostlyEmptyDisksStop) {
  start_cluster();
  save_calls();
  restore_disk(0, copy_disks_of_release(GetParam())[0]);
  for (const size_t node : {1, 2}) restore_disk(node, {});
  check_stop(0, StopReason::kTooFewIntactDisks, {1, 2});
}

TEST_P(ReleaseTest, DiskGetsAHandover) {
  start_cluster(5, 5, 16);
  const std::vector<StoredState> disks = copy_disks_of_release(GetParam());
  kill_node(0);
  set_replica_count(3);
  for (size_t node = 1; node < nodes.size(); ++node)
    restore_disk(node, {disks[node].entries, true});
  for (size_t node = 1; node < nodes.size(); ++node)
    EXPECT_TRUE(wait_until([&] { return is_available(node); }, 5s));
}

TEST_F(UpgradeTest, ForeignDiskWithoutADirectoryIdIsNotMerged) {
  start_cluster();
  restore_disks(copy_disks());
  save_join("old");
  const StoredState foreign_disk = copy_disks_of_release(4)[0];
  create_new_directory();
  save_join("new");
  const std::vector<StoredState> disks = copy_disks_of_release(4);
  for (const size_t node : {0, 1, 2}) restore_disk(node, node == 0 ? foreign_disk : disks[node]);
  check_timelines_differ(1, {});
  restore_disk(0, {});
  check_only_new_call_exists();
}

TEST_F(UpgradeTest, DiskWithoutACommonLineageStopsAndARestoreKeepsEveryCall) {
  start_cluster();
  save_calls();
  const StoredState old_disk = copy_disks_of_release(4)[2];
  for (int count = 0; count < 6; ++count) restore_disks(copy_disks());
  const std::vector<StoredState> disks = copy_disks_of_release(4);
  for (const size_t node : {0, 1, 2}) restore_disk(node, node == 2 ? old_disk : disks[node]);
  check_timelines_differ(0, {});
  for (uint32_t index = 0; index < config->directory.shard_count; ++index)
    restore_shard(index, export_shard(index));
  check_all_calls_exist();
}

}  // namespace
}  // namespace listcast::directory
