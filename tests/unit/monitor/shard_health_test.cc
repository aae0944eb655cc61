#include "monitor/shard_health.h"

#include <gmock/gmock.h>

#include "cluster/generate.h"
#include "cluster/reload.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

auto blocks_shards(const std::string& node, const std::string& action) {
  return AllOf(Field(&ShardBlocker::node, node), Field(&ShardBlocker::action, HasSubstr(action)));
}

// Three replicas that reach each other, and of which none has an available shard.
class ShardHealthTest : public testing::Test {
 protected:
  ShardHealthTest() {
    for (const cluster::DirectoryNode& node : config.directories) {
      json status = {{"name", node.name},
                     {"ready", false},
                     {"available_shards", json::array()},
                     {"cluster_fingerprint", cluster::compute_fingerprint(config)}};
      for (const cluster::DirectoryNode& peer : config.directories) {
        status["peers"].push_back(
            {{"name", peer.name}, {"reachable", true}, {"placement_mismatch", false}});
      }
      reports.push_back({"not-ready", "", status});
    }
  }

  void update_peer(size_t reporter, size_t peer, const json& fields) {
    reports[reporter].status["peers"][peer].update(fields);
  }

  SystemRandom random;
  cluster::ClusterConfig config =
      cluster::generate_cluster({.sites = {{.name = "a", .directory_count = 3}}},
                                cluster::make_host_per_node_allocator(0xc0000201), random)
          .config;
  std::vector<NodeReport> reports;
};

TEST_F(ShardHealthTest, OneReplicaSufficesToShowThatAShardIsAvailable) {
  reports[1].status["available_shards"] = {0, 5};
  const ShardHealth health = assess_shards(config, reports);
  EXPECT_EQ(health.available_count, 2);
  EXPECT_EQ(health.blocked_count, 62);
  EXPECT_TRUE(health.blockers.empty());
}

TEST_F(ShardHealthTest, NamesTheDisksThatStopAShardAndTheCommandToRun) {
  for (const auto& [reason, action] : {std::pair("uninitialized", "`listcast directory init`"),
                                       {"too_few_intact_disks", "`listcast directory restore`"},
                                       {"timelines_differ", "move its data directory aside"}}) {
    for (const size_t node : {0, 1}) {
      reports[node].status["stopped_shards"] = {
          {{"index", 7}, {"reason", reason}, {"nodes", {"a-directory-1", "a-directory-2"}}},
          {{"index", node}, {"reason", reason}, {"nodes", {"a-directory-2"}}}};
    }
    EXPECT_THAT(
        assess_shards(config, reports).blockers,
        ElementsAre(
            AllOf(blocks_shards("a-directory-1", action), Field(&ShardBlocker::shard_count, 1)),
            AllOf(blocks_shards("a-directory-2", action), Field(&ShardBlocker::shard_count, 3))));
  }
}

TEST_F(ShardHealthTest, OnlyDiskWithDataIsNotTakenForAForeignOne) {
  reports[0].status["disk"]["directory_id"] = "01";
  reports[1].status["disk"]["directory_id"] = nullptr;
  reports[2] = {"unreachable"};
  for (const size_t node : {0, 1}) {
    update_peer(node, 1 - node, {{"reachable", false}, {"directory_mismatch", true}});
    update_peer(node, 2, {{"reachable", false}});
  }
  EXPECT_THAT(assess_shards(config, reports).blockers,
              ElementsAre(blocks_shards("a-directory-2", "systemctl start")));
}

TEST_F(ShardHealthTest, NamesFailedAndStalledDisks) {
  reports[0].status["storage_failed"] = true;
  reports[1].status["disk_stalled"] = true;
  EXPECT_THAT(assess_shards(config, reports).blockers,
              ElementsAre(blocks_shards("a-directory-0", "systemctl restart"),
                          blocks_shards("a-directory-1", "Repair the disk")));
}

TEST_F(ShardHealthTest, BlamesOnlyTheSideOfAPlacementMismatchThatHasAnotherFile) {
  for (const size_t node : {0, 1}) {
    update_peer(node, 2, {{"reachable", false}, {"placement_mismatch", true}});
    update_peer(2, node, {{"reachable", false}, {"placement_mismatch", true}});
  }
  reports[2].status["cluster_fingerprint"] = "other";
  EXPECT_THAT(assess_shards(config, reports).blockers,
              ElementsAre(blocks_shards("a-directory-2", "systemctl reload")));
}

TEST_F(ShardHealthTest, DoesNotAskToStartANodeThatItsPeersReach) {
  reports[2] = {"unreachable"};
  EXPECT_TRUE(assess_shards(config, reports).blockers.empty());
}

TEST_F(ShardHealthTest, ShardsAreUnknownIfNoReplicaAcceptsTheToken) {
  std::ranges::fill(reports, NodeReport{"unauthorized"});
  const ShardHealth health = assess_shards(config, reports);
  EXPECT_EQ(health.unknown_count, 64);
  EXPECT_TRUE(health.blockers.empty());
}

TEST_F(ShardHealthTest, ShardsAreUnknownIfOnlyAPeerReachesMostReplicas) {
  reports[1] = reports[2] = {"unreachable"};
  EXPECT_EQ(assess_shards(config, reports).unknown_count, 64);
  for (const size_t peer : {1, 2}) update_peer(0, peer, {{"reachable", false}});
  EXPECT_EQ(assess_shards(config, reports, /*has_path_fault=*/true).blocked_count, 64);
}

TEST_F(ShardHealthTest, FailedPollsOverAFaultyPathBlockNoShard) {
  std::ranges::fill(reports, NodeReport{"unreachable"});
  EXPECT_EQ(assess_shards(config, reports).blocked_count, 64);
  const ShardHealth health = assess_shards(config, reports, /*has_path_fault=*/true);
  EXPECT_EQ(health.unknown_count, 64);
  EXPECT_TRUE(health.blockers.empty());
}

}  // namespace
}  // namespace listcast::monitor
