#pragma once

#include <algorithm>
#include <vector>

#include "directory/node_context.h"

namespace listcast::directory {

// Adds `id` to a list of Shard, which keeps as many as a node keeps of its loaded disks.
void add_lineage_id(std::vector<uint64_t>& ids, uint64_t id);

// A node's durable position counts its synced batches that changed a register. Peers remember the
// highest that they have seen, which reveals a rollback that also restored the restart marker.
//
// Positions are comparable only within a lineage. Each recovery of the whole node starts one, with
// a random id, because it makes good whatever the earlier ones have lost. A lineage's
// epoch exceeds those that its donors have seen, so it orders the lineages that have voted.
class DurablePositions {
 public:
  using LoadedDisks = google::protobuf::RepeatedPtrField<proto::LoadedDisk>;

  struct OldCopy {
    uint64_t lineage_id = 0;
    // The later state followed a reboot, and so may be of an abandoned timeline.
    bool is_seen_after_reboot = false;
  };

  explicit DurablePositions(const NodeContext& context)
      : context_(context), seen_positions_(context.placement.node_names.size()) {}

  void load_positions(const proto::StoredNode& node);
  // Advances the position if `changes_register`, and adds all positions to the batch's `node`.
  void start_batch(bool changes_register, proto::StoredNode& node);
  void complete_batch() { durable_position_ = started_position_; }
  uint64_t get_durable_position() const { return durable_position_; }

  void start_lineage();
  // The same for a disk that was just loaded and does not match the restart marker.
  void start_lineage_after_reboot();
  const LoadedDisks& get_loaded_disks() const { return loaded_disks_; }
  // The node has drawn a new boot id, and has lost nothing.
  void start_boot() { inherited_position_ = position_; }
  uint64_t get_lineage_id() const { return lineage_id_; }
  // The lineage is about to vote, and gets an epoch of at least `min_epoch` unless it has one.
  void assign_epoch(uint64_t min_epoch);
  // Every later lineage of this node gets a higher epoch.
  void observe_own_epoch(uint64_t epoch) { max_own_epoch_ = std::max(max_own_epoch_, epoch); }
  uint64_t get_epoch() const { return epoch_; }

  // The peer has a new known boot, which belongs to `lineage_id`.
  void observe_lineage(NodeIndex node, uint64_t lineage_id, const LoadedDisks& loaded_disks);
  // Returns whether `epoch` is the highest one seen of `node`.
  bool observe_epoch(NodeIndex node, uint64_t lineage_id, uint64_t epoch);
  // Merges what a third node has seen of `node`.
  void merge_position(NodeIndex node, const proto::SeenPosition& other);
  // A message of the peer's known boot has announced `position`.
  void observe_peer(NodeIndex node, BootId boot_id, uint64_t position);
  const proto::SeenPosition& get_seen_position(NodeIndex node) const {
    return seen_positions_[node];
  }
  // Whether a peer has seen this disk's lineage at a later position, or has seen it end.
  bool has_lost_writes(const proto::SeenPosition& seen) const;
  // Returns a loaded disk of which a peer has seen a later state. It says so in its first
  // challenge.
  std::optional<OldCopy> detect_old_copy(const proto::SeenPosition& seen) const;
  // Whether a peer has seen a lineage with a later epoch. That may have been on another timeline.
  bool has_later_lineage(const proto::SeenPosition& seen) const;

 private:
  const NodeContext& context_;
  uint64_t lineage_id_ = 0;
  // 0 until the lineage has recovered a shard.
  uint64_t epoch_ = 0;
  uint64_t max_own_epoch_ = 0;
  uint64_t position_ = 0;
  uint64_t started_position_ = 0;
  uint64_t durable_position_ = 0;
  // The part of `position_` that earlier boots account for.
  uint64_t inherited_position_ = 0;
  LoadedDisks loaded_disks_;
  // Indexed by NodeIndex.
  std::vector<proto::SeenPosition> seen_positions_;
};

}  // namespace listcast::directory
