// Adding nodes to a directory that holds calls.
#include "membership/placement.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

// The parameter is the number of replicas per shard.
class PlacementChangeTest : public DirectoryTest, public ::testing::WithParamInterface<uint32_t> {
 protected:
  void restart_node(size_t index) {
    kill_node(index);
    start_node(index);
  }

  static std::string format_call_name(size_t index) { return "call" + std::to_string(index); }
};

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, PlacementChangeTest, ::testing::Values(3, 5));

TEST_P(PlacementChangeTest, OnlyTheAddedNodeGainsShards) {
  for (int iteration = 0; iteration < 50; ++iteration) {
    cluster::ClusterConfig next{.directory = {64, GetParam()}};
    const uint64_t site_count = 1 + random.draw_below(8);
    for (size_t added_index = 0; added_index < 12; ++added_index) {
      const cluster::ClusterConfig previous = next;
      next.directories.push_back({.name = std::to_string(random()),
                                  .site = std::to_string(random.draw_below(site_count))});
      for (uint32_t shard = 0; shard < next.directory.shard_count; ++shard) {
        std::vector<size_t> allowed_nodes = membership::get_shard_nodes(previous, shard);
        allowed_nodes.push_back(added_index);
        ASSERT_THAT(membership::get_shard_nodes(next, shard), ::testing::IsSubsetOf(allowed_nodes));
      }
    }
  }
}

TEST_P(PlacementChangeTest, JoinsSavedWhileTheNodesDisagreeSurvive) {
  start_cluster(GetParam(), GetParam(), 16);
  for (int addition = 0; addition < 6; ++addition) {
    add_node("site" + std::to_string(addition));
    for (size_t index = 0; index + 1 < nodes.size(); ++index) {
      for (int count = 0; count < 3; ++count)
        start_join(make_token("alice", format_call_name(clients.size())));
      run_for(random.draw_duration(0s, 1s));
      restart_node(index);
    }
    ASSERT_TRUE(wait_until([&] { return is_available(nodes.size() - 1); }, 2s));
    for (TestClient& client : clients) client.core->set_cluster(network.now, config);
    run_for(4s);
  }
  size_t member_count = 0;
  for (size_t index = 0; index < clients.size(); ++index) {
    const std::string call_name = format_call_name(index);
    const bool is_member = clients[index].core->is_member();
    EXPECT_FALSE(clients[index].removal);
    EXPECT_EQ(read_identities(get_node(0, call_name), call_name).size(), is_member ? 1 : 0);
    member_count += is_member;
  }
  EXPECT_GT(member_count, clients.size() / 2);
  size_t stored_count = 0;
  for (const TestNode& node : nodes) {
    stored_count += std::ranges::count_if(
        node.disk.entries, [](const auto& entry) { return entry.first.starts_with("call/"); });
  }
  EXPECT_LE(stored_count, GetParam() * clients.size());
}

TEST_P(PlacementChangeTest, ClientsWithThePreviousClusterFileKeepWorking) {
  start_cluster(GetParam(), GetParam(), 16);
  const auto previous_config = config;
  constexpr size_t kCallCount = 30;
  for (size_t index = 0; index < kCallCount; ++index) join("alice", format_call_name(index));
  add_node("site0");
  for (size_t index = 0; index < GetParam(); ++index) restart_node(index);
  config = previous_config;
  for (size_t index = 0; index < kCallCount; ++index) {
    join("bob", format_call_name(index));
    EXPECT_TRUE(wait_until([&] { return clients[index].list_identities().size() == 2; }, 2s));
    run_for(3s);
  }
}

TEST_P(PlacementChangeTest, NodeRefusesTwoAddedNodesAndARollback) {
  start_cluster(GetParam(), GetParam(), 16);
  const auto first_config = config;
  add_node("site0");
  restart_node(0);
  run_for(100ms);
  add_node("site1");
  EXPECT_THROW(restart_node(1), std::runtime_error);
  config = first_config;
  EXPECT_THROW(restart_node(0), std::runtime_error);
}

}  // namespace
}  // namespace listcast::directory
