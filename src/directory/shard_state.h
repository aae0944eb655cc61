// What an operator's commands read of a node's disk, and write to it.
#pragma once

#include <optional>
#include <span>

#include "directory/shard.h"

namespace listcast::directory {

struct DiskStatus {
  // Whether the disk has neither a directory id nor a register.
  bool is_blank = false;
  // Whether it has accepted Replica::initialize_disk, and waits for the other nodes to do so.
  bool is_initializing = false;
  // 0 is the id of a directory that no release from 0.5.0 on has created or upgraded.
  std::optional<uint64_t> directory_id;
  // At least the counter of every ballot that the node has seen.
  uint64_t counter = 0;
};

enum class StopReason : uint8_t {
  // All nodes run, and none has a directory id.
  kUninitialized,
  // Most disks of the shard's replicas, or of those before an unfinished step, are not intact.
  // Or a restore has not reached all of them.
  kTooFewIntactDisks,
  kTimelinesDiffer,
};

// A shard whose replicas all run, and whose disks may lack a saved change.
struct StoppedShard {
  uint32_t index = 0;
  StopReason reason{};
  // The nodes whose disks are not intact. For kTimelinesDiffer, all that have a timeline: most of
  // them may be wrong.
  std::vector<std::string> node_names;
  // For kTimelinesDiffer: the Unix time at which each one's timeline began, or 0 if unknown.
  std::map<std::string, int64_t> timeline_start_times_ms;
};

// One disk's copy of a shard. See timeline.h.
struct ShardSnapshot {
  bool is_intact = false;
  std::vector<uint64_t> timeline_ids;
  ShardContent content;
};

struct ShardInstallation {
  uint32_t index = 0;
  uint64_t directory_id = 0;
  // Random. All replicas get the same id and content.
  uint64_t timeline_id = 0;
  ShardContent content;
};

enum class InstallResult : uint8_t {
  kInstalled,
  // This node is no replica of the shard.
  kWrongNode,
  // A majority of the shard's replicas votes.
  kHasMajority,
  // The disk has another directory id.
  kOtherDirectory,
};

// Keeps the later value of each call and the higher of each bound, and erases the void values.
void merge_content(ShardContent& content, const ShardContent& other);
// Whether every two of the snapshots that have timeline ids share one.
bool has_common_timeline(std::span<const ShardSnapshot> snapshots);
ShardSnapshot take_snapshot(const Shard& shard, const std::string& after_name = "",
                            size_t limit = SIZE_MAX);

}  // namespace listcast::directory
