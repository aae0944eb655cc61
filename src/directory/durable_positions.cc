#include "directory/durable_positions.h"

#include <algorithm>
#include <utility>

namespace listcast::directory {
namespace {

constexpr int kMaxEndedLineageCount = 4;
constexpr int kMaxLoadedDiskCount = 4;

// Whether the lineage of `seen` began at a reboot that `disk` has not had.
bool descends_from_copy(const proto::SeenPosition& seen, const proto::LoadedDisk& disk) {
  return std::ranges::any_of(seen.loaded_disks(), [&](const proto::LoadedDisk& ancestor) {
    // A lower position shows that the ancestor was the old copy.
    return ancestor.lineage_id() == disk.lineage_id() && ancestor.position() >= disk.position() &&
           ancestor.next_lineage_id() != disk.next_lineage_id();
  });
}

}  // namespace

void add_lineage_id(std::vector<uint64_t>& ids, uint64_t id) {
  if (std::ranges::count(ids, id) > 0) return;
  if (ids.size() == kMaxLoadedDiskCount) ids.erase(ids.begin());
  ids.push_back(id);
}

void DurablePositions::load_positions(const proto::StoredNode& node) {
  lineage_id_ = node.lineage_id();
  epoch_ = node.lineage_epoch();
  loaded_disks_ = node.loaded_disks();
  position_ = started_position_ = durable_position_ = inherited_position_ = node.position();
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    if (const std::optional<NodeIndex> index = context_.placement.find_node_index(peer.name()))
      seen_positions_[*index] = peer.seen_position();
  }
}

void DurablePositions::start_batch(bool changes_register, proto::StoredNode& node) {
  started_position_ = position_ += changes_register ? 1 : 0;
  node.set_position(position_);
  node.set_lineage_id(lineage_id_);
  node.set_lineage_epoch(epoch_);
  *node.mutable_loaded_disks() = loaded_disks_;
  for (NodeIndex index = 0; index < seen_positions_.size(); ++index) {
    if (seen_positions_[index].ByteSizeLong() == 0) continue;
    proto::StoredNode::Peer& peer = *node.add_peers();
    peer.set_name(context_.placement.node_names[index]);
    *peer.mutable_seen_position() = seen_positions_[index];
  }
}

void DurablePositions::start_lineage_after_reboot() {
  const uint64_t loaded_lineage_id = lineage_id_;
  start_lineage();
  if (loaded_lineage_id == 0) return;
  if (loaded_disks_.size() == kMaxLoadedDiskCount) loaded_disks_.DeleteSubrange(0, 1);
  proto::LoadedDisk& disk = *loaded_disks_.Add();
  disk.set_lineage_id(loaded_lineage_id);
  disk.set_position(position_);
  disk.set_next_lineage_id(lineage_id_);
}

void DurablePositions::start_lineage() {
  lineage_id_ = context_.random() | 1;
  observe_own_epoch(std::exchange(epoch_, 0));
}

void DurablePositions::assign_epoch(uint64_t min_epoch) {
  if (epoch_ == 0) epoch_ = std::max(min_epoch, max_own_epoch_ + 1);
}

void DurablePositions::observe_lineage(NodeIndex node, uint64_t lineage_id,
                                       const LoadedDisks& loaded_disks) {
  proto::SeenPosition& seen = seen_positions_[node];
  *seen.mutable_loaded_disks() = loaded_disks;
  if (lineage_id == seen.lineage_id()) return;
  auto& ended_ids = *seen.mutable_ended_lineage_ids();
  if (ended_ids.size() == kMaxEndedLineageCount) ended_ids.erase(ended_ids.begin());
  ended_ids.Add(seen.lineage_id());
  seen.set_lineage_id(lineage_id);
  seen.clear_position();
}

bool DurablePositions::observe_epoch(NodeIndex node, uint64_t lineage_id, uint64_t epoch) {
  proto::SeenPosition& seen = seen_positions_[node];
  if (epoch <= seen.latest_epoch()) return false;
  seen.set_latest_lineage_id(lineage_id);
  seen.set_latest_epoch(epoch);
  return true;
}

void DurablePositions::merge_position(NodeIndex node, const proto::SeenPosition& other) {
  observe_epoch(node, other.latest_lineage_id(), other.latest_epoch());
  proto::SeenPosition& seen = seen_positions_[node];
  if (seen.lineage_id() == 0 && seen.position() == 0) seen.set_lineage_id(other.lineage_id());
  if (seen.lineage_id() == other.lineage_id())
    observe_peer(node, other.boot_id(), other.position());
}

void DurablePositions::observe_peer(NodeIndex node, BootId boot_id, uint64_t position) {
  proto::SeenPosition& seen = seen_positions_[node];
  if (position <= seen.position()) return;
  seen.set_boot_id(boot_id);
  seen.set_position(position);
}

bool DurablePositions::has_later_lineage(const proto::SeenPosition& seen) const {
  return epoch_ != 0 && seen.latest_epoch() >= epoch_ && seen.latest_lineage_id() != lineage_id_;
}

std::optional<DurablePositions::OldCopy> DurablePositions::detect_old_copy(
    const proto::SeenPosition& seen) const {
  for (const proto::LoadedDisk& disk : loaded_disks_) {
    if (seen.position() <= disk.position()) continue;
    if (seen.lineage_id() == disk.lineage_id()) return OldCopy{disk.lineage_id()};
    // After a later reboot, this node may be on the right one of two branches.
    if (&disk == &*loaded_disks_.rbegin() && descends_from_copy(seen, disk))
      return OldCopy{disk.lineage_id(), true};
  }
  return std::nullopt;
}

bool DurablePositions::has_lost_writes(const proto::SeenPosition& seen) const {
  if (seen.lineage_id() != lineage_id_)
    return std::ranges::count(seen.ended_lineage_ids(), lineage_id_) > 0;
  return seen.position() >
         (seen.boot_id() == context_.boot_id ? durable_position_ : inherited_position_);
}

}  // namespace listcast::directory
