#include "monitor/capacity.h"

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

namespace listcast::monitor {
namespace {

using nlohmann::json;

constexpr std::array kKinds{"relay", "gateway"};

// Returns the processors that the nodes of one host can use together.
double count_host_processors(std::span<const NodeLoad* const> loads) {
  double count = loads.back()->host_processor_count;
  std::set<int> cpus;
  std::map<uint64_t, double> quotas;
  bool has_unlimited_node = false;
  for (const NodeLoad* load : loads) {
    if (load->allowed_cpus.empty()) return count;
    cpus.insert(load->allowed_cpus.begin(), load->allowed_cpus.end());
    if (load->cpu_quota) quotas[load->cpu_quota->cgroup_id] = load->cpu_quota->processor_count;
    has_unlimited_node |= !load->cpu_quota;
  }
  count = std::min(count, static_cast<double>(cpus.size()));
  double total_quota = 0;
  for (const auto& [cgroup_id, quota] : quotas) total_quota += quota;
  return has_unlimited_node ? count : std::min(count, total_quota);
}

// The arrays are indexed like kKinds.
struct MachineLoad {
  std::array<double, 2> used_cores{};
  std::array<double, 2> processor_counts{};
  std::map<std::string, std::vector<const NodeLoad*>> host_loads;

  double count_cores(size_t kind) const {
    double host_processor_count = 0;
    for (const auto& [host, loads] : host_loads)
      host_processor_count += count_host_processors(loads);
    const double free_count =
        std::max(host_processor_count - used_cores[1 - kind], used_cores[kind]);
    return std::min(processor_counts[kind], free_count);
  }
};

struct SiteLoad {
  std::array<SiteCapacity, 2> capacities;
  std::map<std::string, MachineLoad> machines;
};

std::optional<double> divide_cores(double used_cores, double cores) {
  return cores > 0 ? std::optional(used_cores / cores) : std::nullopt;
}

json describe_ratio(const std::optional<double>& ratio) {
  return ratio ? json(*ratio) : json();
}

}  // namespace

std::optional<NodeLoad> read_node_load(const json& status) {
  if (!status.is_object() || status.value("draining", false) || status.value("isolated", false))
    return std::nullopt;
  // A node that does not say counts as one processor of its own.
  NodeLoad load{status.value("name", ""), status.value("utilization", 0.0),
                status.value("processor_count", 1.0),
                status.value("host_processor_count", std::numeric_limits<double>::infinity()),
                status.value("allowed_cpus", std::vector<int>())};
  if (const auto quota = status.find("cpu_quota"); quota != status.end())
    load.cpu_quota = {quota->at("cgroup_id"), quota->at("processor_count")};
  return load;
}

std::optional<double> SiteCapacity::get_utilization() const {
  return divide_cores(used_cores, total_cores);
}

std::optional<double> SiteCapacity::get_utilization_after_machine_loss() const {
  return divide_cores(used_cores, remaining_cores);
}

bool SiteCapacity::survives_machine_loss() const {
  return remaining_cores > 0 && used_cores <= kMaxUtilization * remaining_cores;
}

std::vector<SiteCapacity> assess_capacity(const cluster::ClusterConfig& config,
                                          std::span<const NodeLoad> loads) {
  std::map<std::string_view, const NodeLoad*> loads_by_name;
  for (const NodeLoad& load : loads) loads_by_name[load.name] = &load;
  std::map<std::string_view, SiteLoad> sites;
  const auto add_node = [&](const auto& node, size_t kind) {
    const std::string host = node.admin_address.get_machine_host();
    SiteLoad& site = sites[node.site];
    ++site.capacities[kind].node_count;
    const NodeLoad* load = loads_by_name[node.name];
    if (load == nullptr) return;
    ++site.capacities[kind].serving_count;
    MachineLoad& machine = site.machines[node.get_machine()];
    machine.used_cores[kind] += load->utilization * load->processor_count;
    machine.processor_counts[kind] += load->processor_count;
    // A named machine can consist of several hosts.
    machine.host_loads[host].push_back(load);
  };
  for (const cluster::RelayNode& relay : config.relays) add_node(relay, 0);
  for (const cluster::GatewayNode& gateway : config.gateways) add_node(gateway, 1);

  std::vector<SiteCapacity> capacities;
  for (const cluster::Site& site : config.sites) {
    for (size_t kind = 0; kind < kKinds.size(); ++kind) {
      SiteCapacity capacity = sites[site.name].capacities[kind];
      if (capacity.node_count == 0) continue;
      capacity.site = site.name;
      capacity.kind = kKinds[kind];
      double max_cores = 0;
      for (const auto& [name, machine] : sites[site.name].machines) {
        capacity.machine_count += machine.processor_counts[kind] > 0;
        capacity.used_cores += machine.used_cores[kind];
        capacity.total_cores += machine.count_cores(kind);
        max_cores = std::max(max_cores, machine.count_cores(kind));
      }
      capacity.remaining_cores = capacity.total_cores - max_cores;
      capacities.push_back(std::move(capacity));
    }
  }
  return capacities;
}

void to_json(json& json, const SiteCapacity& capacity) {
  json = {{"site", capacity.site},
          {"kind", capacity.kind},
          {"node_count", capacity.node_count},
          {"serving_count", capacity.serving_count},
          {"machine_count", capacity.machine_count},
          {"used_cores", capacity.used_cores},
          {"total_cores", capacity.total_cores},
          {"utilization", describe_ratio(capacity.get_utilization())},
          {"utilization_after_machine_loss",
           describe_ratio(capacity.get_utilization_after_machine_loss())},
          {"survives_machine_loss", capacity.survives_machine_loss()}};
}

}  // namespace listcast::monitor
