#pragma once

#include "directory/replica.h"
#include "directory/shard.h"

namespace listcast::directory {

// Which nodes hold which shards. It changes in the steps of cluster/directory_step.h, and
// handover.h moves the shards.
struct Placement {
  // The replicas' names, by shard index.
  using ShardNames = std::vector<std::vector<std::string>>;

  struct Predecessor {
    uint64_t number = 0;
    ShardNames shard_names;
  };

  // Throws std::runtime_error if `options` lacks the node or has too many replicas per shard.
  // If `removal_base_hash` is the hash of the placement of `options`, returns the placement that
  // follows this node's removal.
  static Placement compute(const ReplicaOptions& options, uint64_t removal_base_hash);

  // Returns the shards' replicas in the placement with `previous_hash` and `previous_number`, which
  // is 0 if unknown. Throws std::runtime_error unless it is this one, or one step before it.
  const ShardNames& get_previous_names(uint64_t previous_hash, uint64_t previous_number) const;
  std::optional<NodeIndex> find_node_index(std::string_view name) const;

  // Indexed by NodeIndex.
  std::vector<std::string> node_names;
  NodeIndex own_node = 0;
  // The node of the latest removal. It holds no shard, and may have some to hand over.
  std::optional<NodeIndex> removed_node;
  std::vector<std::vector<NodeIndex>> shard_nodes;
  ShardNames shard_names;
  // Equal on all nodes that agree on the placement and on the replication protocol's version.
  uint64_t hash = 0;
  // See cluster::get_placement_number.
  uint64_t number = 0;
  // The hash after this node's removal, or 0 if that is no legal step.
  uint64_t removal_hash = 0;
  // The placements that are one step before this one, by hash.
  std::map<uint64_t, Predecessor> predecessors;
};

}  // namespace listcast::directory
