#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_config.h"
#include "monitor/node_report.h"

namespace listcast::monitor {

// A directory node that shards wait for.
struct ShardBlocker {
  std::string node;
  size_t shard_count = 0;
  // A clause, such as "its disk is stalled".
  std::string cause;
  // A sentence for the operator, with commands between backticks.
  std::string action;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardBlocker, node, shard_count, cause, action)

struct ShardHealth {
  size_t available_count = 0;
  // Shards that refuse joins. One without a blocker is recovering, and needs no operator.
  size_t blocked_count = 0;
  // Shards of which most replicas may run, but have not reported.
  size_t unknown_count = 0;
  std::vector<ShardBlocker> blockers;
  // The blocked shards may accept joins in sites that the observer does not reach.
  bool may_be_cut_off = false;
  std::set<uint32_t> blocked_shards;  // Their indexes
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardHealth, available_count, blocked_count, unknown_count,
                                   blockers, may_be_cut_off)

// Whether the directory node reports a majority for the shard.
bool is_shard_available(const NodeReport& report, uint32_t shard);

// Returns a blocker without shards if at least as many nodes have another directory id as have this
// node's.
std::optional<ShardBlocker> diagnose_foreign_disk(std::span<const NodeReport> reports,
                                                  size_t node_index);

// Returns whether the other replicas report a majority for each shard of a node that does not vote.
bool has_majority_without(const cluster::ClusterConfig& config, std::span<const NodeReport> reports,
                          size_t node_index);

// Combines the views of all replicas, because one that is cut off blames its healthy peers.
// `reports` has one element per element of `config.directories`.
// With `has_path_fault`, a node that does not answer counts as down only if a peer has lost it too.
// With `may_be_cut_off`, it may run although that peer, which is cut off too, has lost it.
ShardHealth assess_shards(const cluster::ClusterConfig& config, std::span<const NodeReport> reports,
                          bool has_path_fault = false, bool may_be_cut_off = false);

}  // namespace listcast::monitor
