#include "directory/node_context.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "directory/call_events.h"
#include "membership/placement.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

constexpr int kReplicationVersion = 1;

uint64_t hash_placement(const cluster::ClusterConfig& cluster) {
  std::string description = fmt::format("version {}", kReplicationVersion);
  for (uint32_t shard = 0; shard < cluster.directory.shard_count; ++shard) {
    description += '\n';
    for (const size_t index : membership::get_shard_nodes(cluster, shard)) {
      description += cluster.directories[index].name + ' ';
    }
  }
  return topology::hash_call_name(description);
}

}  // namespace

Placement Placement::compute(const ReplicaOptions& options) {
  const cluster::ClusterConfig& cluster = *options.cluster;
  Placement placement;
  for (const auto& node : cluster.directories) placement.node_names.push_back(node.name);
  std::ranges::sort(placement.node_names);
  const auto find_index = [&](const std::string& name) -> NodeIndex {
    return std::ranges::find(placement.node_names, name) - placement.node_names.begin();
  };
  placement.own_node = find_index(options.node_name);
  if (placement.own_node == placement.node_names.size()) {
    throw std::runtime_error(
        fmt::format("the cluster file has no directory node named '{}'", options.node_name));
  }
  if (cluster.directory.replica_count > kMaxReplicaCount) {
    throw std::runtime_error(fmt::format("replica_count is {}; the limit is {}",
                                         cluster.directory.replica_count, kMaxReplicaCount));
  }

  for (uint32_t shard = 0; shard < cluster.directory.shard_count; ++shard) {
    std::vector<NodeIndex>& nodes = placement.shard_nodes.emplace_back();
    for (const size_t index : membership::get_shard_nodes(cluster, shard)) {
      nodes.push_back(find_index(cluster.directories[index].name));
    }
  }
  placement.hash = hash_placement(cluster);
  if (cluster.directories.size() > cluster.directory.replica_count &&
      cluster.directory.replica_count > 1) {
    cluster::ClusterConfig previous = cluster;
    previous.directories.pop_back();
    placement.previous_hash = hash_placement(previous);
  }
  return placement;
}

NodeContext::NodeContext(TimePoint time, ReplicaOptions replica_options, Random& random_source)
    : options(std::move(replica_options)),
      placement(Placement::compute(options)),
      random(random_source),
      boot_id(random() | 1),
      start_time(time),
      now(time),
      shard_table(placement.shard_nodes.size()) {
  for (uint32_t index = 0; index < placement.shard_nodes.size(); ++index) {
    const std::vector<NodeIndex>& nodes = placement.shard_nodes[index];
    const size_t slot = std::ranges::find(nodes, placement.own_node) - nodes.begin();
    if (slot < nodes.size()) shards.push_back({.index = index, .nodes = nodes, .own_slot = slot});
  }
  for (Shard& shard : shards) shard_table[shard.index] = &shard;
}

Shard* NodeContext::find_call_shard(std::string_view call_name) {
  return find_shard(membership::get_shard_index(*options.cluster, get_call_name(call_name)));
}

}  // namespace listcast::directory
