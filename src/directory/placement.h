#pragma once

#include "directory/replica.h"
#include "directory/shard.h"

namespace listcast::directory {

// Which nodes hold which shards. It changes in steps that keep a majority of each shard's replicas:
// one node is added or removed, or the replica count changes. A shard then recovers as from the
// loss of the other replicas' disks. models/placement_change.pml has the argument.
struct Placement {
  // The replicas' names, by shard index.
  using ShardNames = std::vector<std::vector<std::string>>;

  // Throws std::runtime_error if `options` lacks the node or has too many replicas per shard.
  static Placement compute(const ReplicaOptions& options);

  // Returns the replicas of `shard_index` that have to recover it after a step from the placement
  // with `previous_hash`. Throws std::runtime_error if there is no such step, or if it changes a
  // shard whose `recovering_names` have yet to recover from the step before.
  std::vector<std::string> plan_change(uint64_t previous_hash, uint32_t shard_index,
                                       std::vector<std::string> recovering_names) const;

  // Indexed by NodeIndex.
  std::vector<std::string> node_names;
  NodeIndex own_node = 0;
  std::vector<std::vector<NodeIndex>> shard_nodes;
  ShardNames shard_names;
  // Equal on all nodes that agree on the placement and on the replication protocol's version.
  uint64_t hash = 0;
  // The placements that are one step before this one, by hash.
  std::map<uint64_t, ShardNames> predecessors;
};

}  // namespace listcast::directory
