#include "directory/timeline_rotation.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "directory/timeline.h"

namespace listcast::directory {
namespace {

void merge_unproven_copies(Shard& shard) {
  for (const uint64_t id : shard.unproven_lineage_ids) add_lineage_id(shard.merged_lineage_ids, id);
}

}  // namespace

TimelineRotation::TimelineRotation(NodeContext& context, RegisterStore& store, PeerNetwork& network)
    : context_(context), store_(store), network_(network), upgrade_check_time_(context.now) {}

uint64_t TimelineRotation::compute_next_id(const Shard& shard) const {
  uint64_t id = 0;
  for (const NodeIndex node : shard.nodes) id = mix_bits(id + network_.get_boot_id(node));
  return id;
}

void TimelineRotation::start_rotation(const Shard& shard, const std::vector<NodeIndex>& nodes) {
  Rotation& rotation = rotations_[shard.index] = {.nodes = nodes, .pending_nodes = nodes};
  rotation.change.set_shard(shard.index);
  rotation.change.set_timeline_id(compute_next_id(shard));
  send_changes(rotation);
}

bool TimelineRotation::is_rotation_complete(const Shard& shard) const {
  const auto rotation = rotations_.find(shard.index);
  return rotation != rotations_.end() && rotation->second.pending_nodes.empty();
}

void TimelineRotation::send_changes(Rotation& rotation) {
  Duration timeout{};
  for (const NodeIndex node : rotation.pending_nodes) {
    rotation.change.set_boot_id(network_.get_boot_id(node));
    network_.send_message(node, MessageType::kTimelineChange, rotation.change);
    timeout = std::max(timeout, network_.get_retransmission_timeout(node));
  }
  rotation.timeout = context_.now + timeout;
}

void TimelineRotation::handle_change(NodeIndex sender, Shard& shard,
                                     const proto::TimelineChange& change) {
  if (change.boot_id() != context_.boot_id || change.timeline_id() != compute_next_id(shard))
    return;
  if (std::ranges::count(shard.timeline.ids(), change.timeline_id()) == 0) {
    // Otherwise this rotation repeats the cold start at which those disks were old.
    if (!shard.timeline.awaits_witnesses()) shard.timeline.clear_old_disk_names();
    shard.witness_deadline = context_.now + kWitnessPeriod;
  }
  if (change.is_exclusive()) {
    if (shard.timeline.is_intact()) merge_unproven_copies(shard);
    erase_other_ids(shard.timeline, change.timeline_id());
    shard.timeline.set_start_time_ms(context_.get_wall_time().time_since_epoch() / 1ms);
  }
  add_timeline_id(shard.timeline, change.timeline_id());
  shard.rotation_phase =
      std::max(shard.rotation_phase,
               change.is_exclusive() ? RotationPhase::kIdsErased : RotationPhase::kIdAdded);
  store_.mark_shard_dirty(shard);
  store_.run_when_durable([this, sender, change] {
    network_.send_message(sender, MessageType::kTimelineReceipt, change);
  });
}

void TimelineRotation::handle_receipt(NodeIndex sender, const proto::TimelineChange& change) {
  const auto entry = rotations_.find(change.shard());
  if (entry == rotations_.end()) return;
  Rotation& rotation = entry->second;
  if (change.timeline_id() != rotation.change.timeline_id() ||
      change.is_exclusive() != rotation.change.is_exclusive() ||
      change.boot_id() != network_.get_boot_id(sender)) {
    return;
  }
  std::erase(rotation.pending_nodes, sender);
  if (!rotation.pending_nodes.empty()) return;
  rotation.timeout = kNever;
  if (change.is_exclusive()) return;
  rotation.change.set_is_exclusive(true);
  rotation.pending_nodes = rotation.nodes;
  send_changes(rotation);
}

void TimelineRotation::handle_boot_change(NodeIndex node) {
  std::erase_if(rotations_, [&](const auto& rotation) {
    return std::ranges::count(rotation.second.nodes, node) > 0;
  });
}

void TimelineRotation::handle_timeout() {
  if (upgrade_check_time_ <= context_.now) rotate_derived_timelines();
  for (auto& [index, rotation] : rotations_) {
    if (rotation.timeout <= context_.now) send_changes(rotation);
  }
}

void TimelineRotation::rotate_derived_timelines() {
  upgrade_check_time_ = context_.now + kChallengeInterval;
  for (const Shard& shard : context_.shards) {
    if (!shard.is_recovered) continue;
    if (is_rotation_complete(shard)) cancel_rotation(shard);
    // Replicas that vote together are on one timeline, whatever ids they have derived.
    const auto is_ready = [&](NodeIndex node) {
      return node == context_.placement.own_node ||
             (network_.is_voting(node, shard) && store_.get_directory_id().has_timelines(node));
    };
    if (shard.timeline.is_derived() && !has_rotation(shard) && shard.recovering_names.empty() &&
        std::ranges::all_of(shard.nodes, is_ready)) {
      start_rotation(shard, shard.nodes);
    }
  }
}

TimePoint TimelineRotation::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [index, rotation] : rotations_) deadline = std::min(deadline, rotation.timeout);
  return deadline;
}

}  // namespace listcast::directory
