#include "discovery/node_list.h"

#include <gmock/gmock.h>

#include "cluster/key_rotation.h"
#include "membership/placement.h"
#include "tests/unit/discovery/test_cluster.h"
#include "topology/topology.h"

namespace listcast::discovery {
namespace {

SignedList sign_cluster(const cluster::GeneratedCluster& cluster, WallTime edit_time = {}) {
  return sign_node_list(cluster.config, edit_time, cluster.keys.directory);
}

TEST(NodeListTest, SelectsTheSameNodesAsTheClusterFile) {
  cluster::GeneratedCluster cluster = make_cluster(20, 30);
  cluster.config.relays[7].weight = 40;
  cluster.config.relays[8].client_address.advertised =
      SocketAddress::parse("[2001:db8::1]:9").value_or(SocketAddress());
  const SignedList signed_list = sign_cluster(cluster);
  EXPECT_LT(signed_list.bytes.size(), 13'000);
  const NodeList list = open_node_list(signed_list.bytes, {});
  EXPECT_EQ(list.version, signed_list.version);
  const topology::Topology expected(cluster.config);
  const topology::Topology actual(list.config);
  for (uint64_t index = 0; index < 200; ++index) {
    const std::string call = std::to_string(index);
    const uint64_t hash = topology::hash_call_name(call);
    EXPECT_EQ(actual.rank_relays(index % 20, hash), expected.rank_relays(index % 20, hash));
    EXPECT_EQ(actual.find_client_address(RelayId(index)),
              expected.find_client_address(RelayId(index)));
    EXPECT_EQ(membership::get_call_nodes(list.config, call),
              membership::get_call_nodes(cluster.config, call));
  }
  EXPECT_EQ(list.config.gateways.back().get_url(), cluster.config.gateways.back().get_url());
}

TEST(NodeListTest, RefusesEveryChangedBit) {
  cluster::GeneratedCluster cluster = make_cluster(1, 1);
  cluster.config.revision = 9;
  const std::string bytes = sign_cluster(cluster, WallTime(1000s)).bytes;
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string changed = bytes;
    changed[bit / 8] ^= 1 << bit % 8;
    EXPECT_THROW(open_node_list(changed, list_signing_keys(cluster.config)), std::runtime_error)
        << bit;
  }
}

TEST(NodeListTest, EachStageOfARotationVerifiesTheNext) {
  cluster::GeneratedCluster cluster = make_cluster(1, 1);
  auto& [config, keys] = cluster;
  const std::vector<Key> first_keys = list_signing_keys(config);
  SeededRandom random(2);
  cluster::add_new_keys(config, keys, {"directory"}, random);
  cluster::promote_new_keys(config, keys);
  const NodeList promoted = open_node_list(sign_cluster(cluster).bytes, first_keys);
  cluster::retire_old_keys(config, keys);
  const std::string retired = sign_cluster(cluster).bytes;
  EXPECT_NO_THROW(open_node_list(retired, list_signing_keys(promoted.config)));
  EXPECT_THROW(open_node_list(retired, first_keys), std::runtime_error);
}

TEST(ListVersionTest, OrdersByRevisionAndThenByEditTime) {
  const ListVersion current{.revision = 5, .edit_time_ms = 100, .digest = 1};
  EXPECT_TRUE((ListVersion{6, 50, 2}.supersedes(current)));
  EXPECT_TRUE((ListVersion{5, 101, 2}.supersedes(current)));
  EXPECT_FALSE((ListVersion{4, 900, 2}.supersedes(current)));
  EXPECT_FALSE((ListVersion{5, 99, 2}.supersedes(current)));
  // Another node's copy of the same file.
  EXPECT_FALSE((ListVersion{5, 101, 1}.supersedes(current)));
}

}  // namespace
}  // namespace listcast::discovery
