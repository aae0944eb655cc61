// How much of each site's relays and gateways is in use, and whether it can lose a machine.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_config.h"
#include "io/cpu_affinity.h"

namespace listcast::monitor {

// Above it, a gateway admits no join and a relay accepts no moved call.
inline constexpr double kMaxUtilization = 0.85;

// Of a relay or gateway that takes calls.
struct NodeLoad {
  std::string name;
  // The used share of `processor_count`, which are those that the node may use.
  double utilization = 0;
  double processor_count = 0;
  double host_processor_count = 0;
  // Empty if the node does not say.
  std::vector<int> allowed_cpus;
  std::optional<io::CpuQuota> cpu_quota;
};

// Reads a node's /v1/status. Returns nothing if that is null, or if the node drains or is isolated.
std::optional<NodeLoad> read_node_load(const nlohmann::json& status);

// Of one site's relays, or of its gateways.
struct SiteCapacity {
  std::string site;
  std::string kind;
  size_t node_count = 0;
  // The nodes with a NodeLoad. Only they count below.
  size_t serving_count = 0;
  size_t machine_count = 0;
  double used_cores = 0;
  double total_cores = 0;
  // What is left without the machine that has the most.
  double remaining_cores = 0;

  // Both return nothing without cores.
  std::optional<double> get_utilization() const;
  std::optional<double> get_utilization_after_machine_loss() const;
  bool survives_machine_loss() const;
};

// Returns each site's relays, and then its gateways if it has any. The nodes of one machine share
// its processors.
std::vector<SiteCapacity> assess_capacity(const cluster::ClusterConfig& config,
                                          std::span<const NodeLoad> loads);

void to_json(nlohmann::json& json, const SiteCapacity& capacity);

}  // namespace listcast::monitor
