// Whether the disks of a shard without a recovered majority may be merged. models/timeline.pml and
// models/step_cold_start.pml have the argument.
#pragma once

#include "directory/shard_state.h"

namespace listcast::directory {

struct DiskReport {
  proto::Timeline timeline;
  proto::Handover handover;
  uint64_t disk_id = 0;
};

// Returns nothing if the intact ones among `disks`, by node name, hold every saved change of
// `shard` and no change of another timeline. `disks` has each of `replica_names`, and unless
// `is_settled` each leaving replica that is still a node.
std::optional<StoppedShard> check_cold_start(const Shard& shard,
                                             const std::vector<std::string>& replica_names,
                                             const std::map<std::string, DiskReport>& disks,
                                             bool is_settled);

}  // namespace listcast::directory
