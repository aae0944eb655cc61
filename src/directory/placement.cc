#include "directory/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "cluster/config_error.h"
#include "cluster/directory_step.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "membership/placement.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

using cluster::ClusterConfig;
using ShardNames = Placement::ShardNames;

constexpr int kReplicationVersion = 1;

ShardNames list_shard_names(const ClusterConfig& cluster) {
  ShardNames names(cluster.directory.shard_count);
  for (uint32_t shard = 0; shard < names.size(); ++shard) {
    for (const size_t index : membership::get_shard_nodes(cluster, shard))
      names[shard].push_back(cluster.directories[index].name);
  }
  return names;
}

uint64_t hash_placement(const ShardNames& shard_names, uint32_t generation) {
  std::string description = fmt::format("version {}", kReplicationVersion);
  if (generation != 0) description += fmt::format(" generation {}", generation);
  for (const std::vector<std::string>& names : shard_names)
    description += fmt::format("\n{} ", fmt::join(names, " "));
  return topology::hash_call_name(description);
}

std::optional<ClusterConfig> remove_node(const ClusterConfig& cluster, const std::string& name) {
  ClusterConfig next{.directories = cluster.directories, .directory = cluster.directory};
  try {
    cluster::remove_directory(next, name);
  } catch (const cluster::ConfigError&) {
    return std::nullopt;
  }
  return next;
}

uint64_t compute_placement_hash(const ClusterConfig& cluster) {
  return hash_placement(list_shard_names(cluster), cluster.directory.generation);
}

Placement place_shards(const ClusterConfig& cluster, const std::string& own_name) {
  Placement placement;
  for (const auto& node : cluster.directories) placement.node_names.push_back(node.name);
  const std::string& removed_name = cluster.directory.removed_node;
  const bool has_removed_node = !removed_name.empty() && !placement.find_node_index(removed_name);
  if (has_removed_node) placement.node_names.push_back(removed_name);
  std::ranges::sort(placement.node_names);
  const auto get_index = [&](const std::string& name) {
    return placement.find_node_index(name).value_or(0);
  };
  placement.own_node = get_index(own_name);
  if (has_removed_node) placement.removed_node = get_index(removed_name);

  placement.shard_names = list_shard_names(cluster);
  for (const std::vector<std::string>& names : placement.shard_names) {
    std::vector<NodeIndex>& nodes = placement.shard_nodes.emplace_back();
    for (const std::string& name : names) nodes.push_back(get_index(name));
  }
  placement.hash = hash_placement(placement.shard_names, cluster.directory.generation);
  placement.number = cluster::get_placement_number(cluster);
  for (const ClusterConfig& previous : cluster::list_previous_placements(cluster)) {
    placement.predecessors[compute_placement_hash(previous)] = {
        cluster::get_placement_number(previous), list_shard_names(previous)};
  }
  return placement;
}

}  // namespace

Placement Placement::compute(const ReplicaOptions& options, uint64_t removal_base_hash) {
  const ClusterConfig& cluster = *options.cluster;
  if (cluster::find_node(cluster.directories, options.node_name) == nullptr) {
    throw std::runtime_error(
        fmt::format("the cluster file has no directory node named '{}'", options.node_name));
  }
  if (cluster.directory.replica_count > kMaxReplicaCount) {
    throw std::runtime_error(fmt::format("replica_count is {}; the limit is {}",
                                         cluster.directory.replica_count, kMaxReplicaCount));
  }
  Placement placement = place_shards(cluster, options.node_name);
  if (const std::optional<ClusterConfig> next = remove_node(cluster, options.node_name)) {
    if (placement.hash == removal_base_hash) return place_shards(*next, options.node_name);
    placement.removal_hash = compute_placement_hash(*next);
  }
  return placement;
}

const ShardNames& Placement::get_previous_names(uint64_t previous_hash,
                                                uint64_t previous_number) const {
  if (previous_hash == hash) return shard_names;
  const auto predecessor = predecessors.find(previous_hash);
  if (predecessor == predecessors.end() ||
      (previous_number != 0 && previous_number != predecessor->second.number)) {
    throw std::runtime_error(
        "the data directory was written under another shard placement: the directory nodes, their "
        "sites, shard_count or replica_count in the cluster file have changed by more than one "
        "add-directory, remove-directory or set-replica-count");
  }
  return predecessor->second.shard_names;
}

std::optional<NodeIndex> Placement::find_node_index(std::string_view name) const {
  const auto entry = std::ranges::find(node_names, name);
  if (entry == node_names.end()) return std::nullopt;
  return entry - node_names.begin();
}

}  // namespace listcast::directory
