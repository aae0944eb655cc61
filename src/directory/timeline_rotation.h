#pragma once

#include "directory/peer_network.h"
#include "directory/register_store.h"

namespace listcast::directory {

// Moves all disks of a shard to a new timeline, so that no earlier copy of their files is merged
// with them. The first phase adds the new id on each disk, and the second erases the other ids, so
// the disks share an id wherever a rotation is interrupted.
//
// The new id is a hash of the replicas' boot ids. Concurrent rotations therefore agree on it, and
// a node refuses a rotation that began before the latest restart that it knows of.
class TimelineRotation {
 public:
  TimelineRotation(NodeContext& context, RegisterStore& store, PeerNetwork& network);

  uint64_t compute_next_id(const Shard& shard) const;
  // `nodes` are known to be on one timeline, where they are intact. They include this node.
  void start_rotation(const Shard& shard, const std::vector<NodeIndex>& nodes);
  void cancel_rotation(const Shard& shard) { rotations_.erase(shard.index); }
  bool has_rotation(const Shard& shard) const { return rotations_.contains(shard.index); }
  bool is_rotation_complete(const Shard& shard) const;

  void handle_change(NodeIndex sender, Shard& shard, const proto::TimelineChange& change);
  void handle_receipt(NodeIndex sender, const proto::TimelineChange& change);
  // `node` may be this one.
  void handle_boot_change(NodeIndex node);
  // Also starts the first rotation of each derived timeline. Call it a few times per second.
  void handle_timeout();
  TimePoint get_next_deadline() const;

 private:
  struct Rotation {
    // That of the current phase.
    proto::TimelineChange change;
    std::vector<NodeIndex> nodes;
    // Those without a receipt in the current phase. Empty once the rotation is complete.
    std::vector<NodeIndex> pending_nodes;
    TimePoint timeout = kNever;
  };

  void send_changes(Rotation& rotation);
  void rotate_derived_timelines();

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  // By shard index.
  std::map<uint32_t, Rotation> rotations_;
  TimePoint upgrade_check_time_;
};

}  // namespace listcast::directory
