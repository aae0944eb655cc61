// Which directory nodes hold which call.
#pragma once

#include <string_view>
#include <vector>

#include "cluster/cluster_config.h"

namespace listcast::membership {

uint32_t get_shard_index(const cluster::ClusterConfig& cluster, std::string_view call_name);

// Returns the indexes in cluster.directories of the shard's replicas. They are in distinct sites as
// far as there are sites, in order of name. The choice depends on node and site names only.
std::vector<size_t> get_shard_nodes(const cluster::ClusterConfig& cluster, uint32_t shard_index);

// Puts `nodes` in the order in which the call's clients prefer them as proposer.
void sort_by_preference(const cluster::ClusterConfig& cluster, std::string_view call_name,
                        std::vector<size_t>& nodes);

// Returns the nodes of the call's shard, in that order.
std::vector<size_t> get_call_nodes(const cluster::ClusterConfig& cluster,
                                   std::string_view call_name);

}  // namespace listcast::membership
