#include "monitor/capacity.h"

#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "monitor/capacity_history.h"

namespace listcast::monitor {
namespace {

// The gateways g0 and g1 and the relay r0 are on host 1, g2 and r1 on host 2, and g3 on host 3.
cluster::ClusterConfig create_site() {
  cluster::ClusterConfig config{.sites = {{"site"}}};
  for (const uint32_t host : {1, 1, 2, 3}) {
    const cluster::NodeAddress address{SocketAddress::from_ipv4(host, 1)};
    config.gateways.push_back(
        {"g" + std::to_string(config.gateways.size()), "site", address, {}, address});
  }
  for (const uint32_t host : {1, 2}) {
    const cluster::NodeAddress address{SocketAddress::from_ipv4(host, 2)};
    config.relays.push_back({.name = "r" + std::to_string(host - 1),
                             .site = "site",
                             .client_address = address,
                             .admin_address = address});
  }
  return config;
}

TEST(CapacityTest, NodesShareTheirMachineAndOneThatIsDownAddsNothing) {
  const std::vector<NodeLoad> loads{
      {"g0", 0.25, 8, 8}, {"g1", 0.25, 8, 8}, {"r0", 0.125, 8, 8}, {"g2", 0.25, 4, 8}};
  const std::vector<SiteCapacity> capacities = assess_capacity(create_site(), loads);
  ASSERT_EQ(capacities.size(), 2);
  const SiteCapacity& relays = capacities[0];
  EXPECT_EQ(relays.get_utilization(), 1.0 / 4);
  EXPECT_FALSE(relays.survives_machine_loss());
  const SiteCapacity& gateways = capacities[1];
  EXPECT_EQ(std::tuple(gateways.node_count, gateways.serving_count, gateways.machine_count),
            std::tuple(4, 3, 2));
  EXPECT_EQ(gateways.get_utilization(), 5.0 / (7 + 4));
  EXPECT_EQ(gateways.get_utilization_after_machine_loss(), 5.0 / 4);
  EXPECT_FALSE(gateways.survives_machine_loss());

  std::vector<NodeLoad> all_loads = loads;
  all_loads.push_back({"g3", 0, 2, 2});
  EXPECT_TRUE(assess_capacity(create_site(), all_loads)[1].survives_machine_loss());
}

TEST(CapacityTest, NodesShareOnlyTheirAllowedCpusAndTheirQuotas) {
  const auto count_cores = [](const std::vector<nlohmann::json>& limits) {
    std::vector<NodeLoad> loads;
    for (nlohmann::json status : limits) {
      status.update({{"name", "g" + std::to_string(loads.size())},
                     {"processor_count", 2},
                     {"host_processor_count", 32}});
      loads.push_back(read_node_load(status).value_or(NodeLoad{}));
    }
    return assess_capacity(create_site(), loads)[1].total_cores;
  };
  const auto limit_quota = [](int cgroup_id) {
    return nlohmann::json{{"allowed_cpus", {0, 1, 2, 3, 4}},
                          {"cpu_quota", {{"cgroup_id", cgroup_id}, {"processor_count", 1.5}}}};
  };
  EXPECT_EQ(count_cores({{{"allowed_cpus", {8, 9}}}, {{"allowed_cpus", {8, 9}}}}), 2);
  EXPECT_EQ(count_cores({{{"allowed_cpus", {8, 9}}}, {{"allowed_cpus", {6, 7}}}}), 4);
  EXPECT_EQ(count_cores({limit_quota(1), limit_quota(1)}), 1.5);
  EXPECT_EQ(count_cores({limit_quota(1), limit_quota(2)}), 3);
  // A node of release 0.6.0 names no CPUs.
  EXPECT_EQ(count_cores({limit_quota(1), nlohmann::json::object()}), 4);
}

TEST(CapacityTest, DrainingNodeHasNoLoad) {
  EXPECT_FALSE(read_node_load({{"name", "g0"}, {"draining", true}}));
  EXPECT_FALSE(read_node_load({{"name", "g0"}, {"isolated", true}}));
  EXPECT_FALSE(read_node_load(nullptr));
}

TEST(CapacityHistoryTest, KeepsADayOfPeaksAcrossARestart) {
  const std::filesystem::path file =
      std::filesystem::path(::testing::TempDir()) / ("capacity-" + std::to_string(::getpid()));
  const auto create_sample = [](double used_cores) {
    return std::vector<SiteCapacity>{
        {.site = "site", .kind = "relay", .used_cores = used_cores, .total_cores = 10}};
  };
  constexpr double kStart = 1'800'000'000;
  CapacityHistory history;
  history.add_sample(kStart, create_sample(7));
  history.add_sample(kStart + 10, create_sample(2));
  history.save_file(file);
  CapacityHistory restarted;
  restarted.load_file(file);
  restarted.add_sample(kStart + 600, create_sample(3));
  const nlohmann::json peaks = restarted.list_peaks(kStart + 600, create_sample(0)[0]);
  EXPECT_EQ(nlohmann::json::array_t(peaks.end() - 4, peaks.end()),
            (nlohmann::json::array_t{nullptr, 70, nullptr, 30}));
  EXPECT_EQ(restarted.list_peaks(kStart + 86'400, create_sample(0)[0])[1], 30);

  std::ofstream(file) << "{\"relay site\": 3";
  CapacityHistory damaged;
  damaged.load_file(file);
  EXPECT_EQ(damaged.list_peaks(kStart, create_sample(0)[0]).back(), nullptr);
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace listcast::monitor
