#include "topology/topology.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.h"

namespace listcast::topology {
namespace {

Topology create_topology(const std::vector<uint64_t>& site_sizes, uint32_t max_weight) {
  SeededRandom random(site_sizes.size());
  cluster::ClusterConfig config;
  for (const uint64_t size : site_sizes) {
    config.sites.push_back({std::to_string(config.sites.size())});
    for (size_t index = 0; index < size; ++index) {
      config.relays.push_back({.id = RelayId(config.relays.size() + 1),
                               .site = config.sites.back().name,
                               .weight = 1 + static_cast<uint32_t>(random.draw_below(max_weight))});
    }
  }
  return Topology(config);
}

TEST(TopologyTest, NeighborsAreSymmetricRedundantAndCoverEveryCall) {
  SeededRandom random(1);
  for (int round = 0; round < 20; ++round) {
    std::vector<uint64_t> site_sizes(2 + random.draw_below(5));
    for (uint64_t& size : site_sizes) size = 1 + random.draw_below(20);
    const Topology topology = create_topology(site_sizes, 5);
    std::set<std::pair<RelayId, RelayId>> links;
    for (const cluster::RelayNode& relay : topology.get_config().relays) {
      std::vector<uint64_t> counts(site_sizes.size());
      for (const RelayId neighbor : topology.list_neighbors(relay.id)) {
        links.emplace(relay.id, neighbor);
        ++counts[topology.find_site(neighbor).value()];
      }
      for (size_t site = 0; site < counts.size(); ++site) {
        const bool is_own_site = site == topology.find_site(relay.id);
        ASSERT_GE(counts[site],
                  is_own_site ? site_sizes[site] - 1 : std::min<uint64_t>(2, site_sizes[site]));
      }
    }
    for (const auto& [first, second] : links) ASSERT_TRUE(links.contains({second, first}));
    for (int call = 0; call < 200; ++call) {
      const uint64_t hash = random();
      ASSERT_TRUE(
          links.contains({topology.rank_relays(0, hash)[0], topology.rank_relays(1, hash)[0]}));
    }
  }
}

TEST(TopologyTest, FullSizeRelaysKeepFewLinks) {
  const Topology topology = create_topology(std::vector<uint64_t>(20, 30), 1);
  EXPECT_LE(topology.list_neighbors(RelayId{77}).size(), 90);
}

TEST(TopologyTest, BackupsOfOneRelaySpreadOverItsSite) {
  const Topology topology = create_topology({30}, 1);
  std::map<RelayId, int> backup_counts;
  for (int call = 0; call < 100'000; ++call) {
    const std::vector<RelayId> ranking =
        topology.rank_relays(0, hash_call_name(std::to_string(call)));
    if (ranking[0] == RelayId{1}) ++backup_counts[ranking[1]];
  }
  ASSERT_EQ(backup_counts.size(), 29);
  for (const auto& [relay, count] : backup_counts) EXPECT_NEAR(count, 115, 45);
}

// Three machines with four relays and four gateways each.
cluster::ClusterConfig create_machine_config() {
  cluster::ClusterConfig config{.sites = {{"site"}}};
  for (uint16_t index = 0; index < 12; ++index) {
    const cluster::NodeAddress address{SocketAddress::from_ipv4(0x0a000001 + index / 4, 1 + index)};
    config.relays.push_back({.id = RelayId(index + 1), .site = "site", .client_address = address});
    config.gateways.push_back({"gateway-" + std::to_string(index), "site", address});
  }
  return config;
}

TEST(TopologyTest, BackupsOfOneRelaySpreadOverTheOtherMachines) {
  const Topology topology(create_machine_config());
  std::map<RelayId, int> backup_counts;
  for (int call = 0; call < 24'000; ++call) {
    const std::vector<RelayId> ranking =
        topology.rank_relays(0, hash_call_name(std::to_string(call)));
    ASSERT_NE(topology.find_machine(ranking[0]), topology.find_machine(ranking[1]));
    if (ranking[0] == RelayId{1}) ++backup_counts[ranking[1]];
  }
  ASSERT_EQ(backup_counts.size(), 8);
  for (const auto& [relay, count] : backup_counts) EXPECT_NEAR(count, 250, 60);
}

TEST(TopologyTest, StandbysOfOneGatewaySpreadOverTheOtherMachines) {
  const Topology topology(create_machine_config());
  std::map<std::string, int> standby_counts;
  for (int call = 0; call < 24'000; ++call) {
    const auto ranking = topology.rank_gateways(0, hash_call_name(std::to_string(call)));
    ASSERT_NE(ranking[0]->get_machine(), ranking[1]->get_machine());
    if (ranking[0]->name == "gateway-0") ++standby_counts[ranking[1]->name];
  }
  ASSERT_EQ(standby_counts.size(), 8);
  for (const auto& [gateway, count] : standby_counts) EXPECT_NEAR(count, 250, 60);
}

TEST(TopologyTest, RemovalOfAGatewayMovesOnlyItsCalls) {
  cluster::ClusterConfig config = create_machine_config();
  const Topology previous(config);
  config.gateways.erase(config.gateways.begin());
  const Topology next(config);
  for (uint64_t hash = 0; hash < 1000; ++hash) {
    const std::string& name = previous.rank_gateways(0, hash)[0]->name;
    EXPECT_EQ(next.rank_gateways(0, hash)[0]->name == name, name != "gateway-0");
  }
}

}  // namespace
}  // namespace listcast::topology
