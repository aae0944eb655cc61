// The first start of a directory.
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

class InitializationTest : public RecoveryFixture {
 protected:
  void start_blank_nodes(uint32_t node_count) {
    start_cluster(node_count, 3, 16);
    for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, {});
  }

  bool initialize_disk(size_t node) {
    std::optional<bool> result;
    nodes[node].replica->initialize_disk(network.now, [&](bool answer) { result = answer; });
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }, 1s));
    return result.value_or(false);
  }
};

TEST_F(InitializationTest, NoShardStartsBeforeEveryDiskIsInitialized) {
  start_blank_nodes(4);
  for (const size_t node : {0, 1, 2, 0}) EXPECT_TRUE(initialize_disk(node));
  run_for(3s);
  for (size_t node = 0; node < nodes.size(); ++node) {
    const ReplicaStatus status = get_status(node);
    EXPECT_TRUE(status.disk.is_blank);
    EXPECT_EQ(status.disk.is_initializing, node < 3);
    ASSERT_EQ(status.stopped_shards.size(), status.shard_count);
    EXPECT_EQ(status.stopped_shards.at(0).reason, StopReason::kUninitialized);
  }
  EXPECT_TRUE(initialize_disk(3));
  wait_until_all_available();
  for (size_t node = 0; node < nodes.size(); ++node) EXPECT_FALSE(initialize_disk(node));
}

TEST_F(InitializationTest, EndsWithOneIdAfterPowerLossesAtAnyTime) {
  start_blank_nodes(5);
  for (int round = 0; round < 30; ++round) {
    for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, {});
    for (int event = 0; event < 30; ++event) {
      const size_t node = random.draw_below(nodes.size());
      nodes[node].replica->initialize_disk(network.now, [](bool) {});
      run_for(random.draw_duration(0ms, 20ms));
      if (random() % 3 == 0) restore_disk(node, {nodes[node].disk.entries});
    }
    // The command changes nothing once a disk has an id.
    const bool is_blank = std::ranges::all_of(
        nodes, [](const TestNode& node) { return node.replica->get_status().disk.is_blank; });
    for (size_t node = 0; is_blank && node < nodes.size(); ++node) initialize_disk(node);
    ASSERT_NO_FATAL_FAILURE(wait_until_all_available()) << round;
    for (size_t node = 0; node < nodes.size(); ++node)
      EXPECT_EQ(get_status(node).disk.directory_id, get_status(0).disk.directory_id);
  }
}

TEST_F(InitializationTest, EmptyDisksThatAreInitializedBesideAUsedOneCountAsLost) {
  start_cluster();
  save_join("alice");
  cut_power(2);
  for (const size_t node : {0, 1}) restore_disk(node, {});
  for (const size_t node : {0, 1}) EXPECT_TRUE(initialize_disk(node));
  start_node(2);
  check_stop(2, StopReason::kTooFewIntactDisks, {0, 1});
}

TEST_F(InitializationTest, DiskThatHasLostOnlyItsDirectoryIdIsRefused) {
  start_cluster(1);
  save_join("alice");
  cut_power(0);
  nodes[0].disk.entries.erase("node");
  start_node(0);
  EXPECT_FALSE(initialize_disk(0));
}

TEST_F(InitializationTest, NodeThatIsDeadAtTheFirstStartCanBeRemoved) {
  start_blank_nodes(4);
  kill_node(0);
  run_for(2s);
  remove_node(0);
  for (size_t node = 1; node < nodes.size(); ++node) {
    EXPECT_NO_THROW(nodes[node].replica->needs_restart(make_options(node)));
    restart_node(node);
    EXPECT_TRUE(initialize_disk(node));
  }
  EXPECT_TRUE(wait_until([&] { return is_available(1); }, 3s));
}

}  // namespace
}  // namespace listcast::directory
