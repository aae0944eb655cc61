#include "membership/placement.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/mix_bits.h"
#include "topology/topology.h"

namespace listcast::membership {
namespace {

// Returns the weight of `name` under `key` for rendezvous hashing.
uint64_t compute_weight(uint64_t key, std::string_view name) {
  return mix_bits(topology::hash_call_name(name) + key * 0x9e3779b97f4a7c15);
}

}  // namespace

uint32_t get_shard_index(const cluster::ClusterConfig& cluster, std::string_view call_name) {
  // Mixed again so that the shard is independent of the call's relay.
  return compute_weight(1, call_name) % cluster.directory.shard_count;
}

std::vector<size_t> get_shard_nodes(const cluster::ClusterConfig& cluster, uint32_t shard_index) {
  const std::vector<cluster::DirectoryNode>& nodes = cluster.directories;
  std::map<std::string_view, std::vector<std::pair<uint64_t, size_t>>> sites;
  for (size_t index = 0; index < nodes.size(); ++index) {
    sites[nodes[index].site].emplace_back(compute_weight(shard_index, nodes[index].name), index);
  }
  // Every site's first node precedes any site's second.
  std::vector<std::tuple<size_t, uint64_t, size_t>> candidates;
  for (auto& [site, site_nodes] : sites) {
    std::ranges::sort(site_nodes);
    for (size_t rank = 0; rank < site_nodes.size(); ++rank) {
      candidates.emplace_back(rank, compute_weight(shard_index, site), site_nodes[rank].second);
    }
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min<size_t>(candidates.size(), cluster.directory.replica_count));

  std::vector<size_t> selected;
  selected.reserve(candidates.size());
  for (const auto& candidate : candidates) selected.push_back(std::get<2>(candidate));
  std::ranges::sort(selected, {}, [&](size_t index) { return nodes[index].name; });
  return selected;
}

void sort_by_preference(const cluster::ClusterConfig& cluster, std::string_view call_name,
                        std::vector<size_t>& nodes) {
  const uint64_t call_hash = topology::hash_call_name(call_name);
  std::ranges::sort(nodes, {}, [&](size_t index) {
    return compute_weight(call_hash, cluster.directories[index].name);
  });
}

std::vector<size_t> get_call_nodes(const cluster::ClusterConfig& cluster,
                                   std::string_view call_name) {
  std::vector<size_t> nodes = get_shard_nodes(cluster, get_shard_index(cluster, call_name));
  sort_by_preference(cluster, call_name, nodes);
  return nodes;
}

}  // namespace listcast::membership
