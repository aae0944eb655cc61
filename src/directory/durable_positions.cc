#include "directory/durable_positions.h"

#include <algorithm>
#include <utility>

namespace listcast::directory {
namespace {

constexpr int kMaxEndedLineageCount = 4;

}  // namespace

void DurablePositions::load_positions(const proto::StoredNode& node) {
  lineage_id_ = node.lineage_id();
  epoch_ = node.lineage_epoch();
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
  for (NodeIndex index = 0; index < seen_positions_.size(); ++index) {
    if (seen_positions_[index].ByteSizeLong() == 0) continue;
    proto::StoredNode::Peer& peer = *node.add_peers();
    peer.set_name(context_.placement.node_names[index]);
    *peer.mutable_seen_position() = seen_positions_[index];
  }
}

void DurablePositions::start_lineage_after_reboot() {
  loaded_lineage_id_ = lineage_id_;
  loaded_position_ = position_;
  start_lineage();
}

void DurablePositions::start_lineage() {
  lineage_id_ = context_.random() | 1;
  observe_own_epoch(std::exchange(epoch_, 0));
}

void DurablePositions::assign_epoch(uint64_t min_epoch) {
  if (epoch_ == 0) epoch_ = std::max(min_epoch, max_own_epoch_ + 1);
}

void DurablePositions::observe_lineage(NodeIndex node, uint64_t lineage_id) {
  proto::SeenPosition& seen = seen_positions_[node];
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

bool DurablePositions::detect_old_copy(const proto::SeenPosition& seen) {
  if (loaded_lineage_id_ == 0 || seen.lineage_id() != loaded_lineage_id_ ||
      seen.position() <= loaded_position_) {
    return false;
  }
  loaded_lineage_id_ = 0;
  return true;
}

bool DurablePositions::has_lost_writes(const proto::SeenPosition& seen) const {
  if (seen.lineage_id() != lineage_id_)
    return std::ranges::count(seen.ended_lineage_ids(), lineage_id_) > 0;
  return seen.position() >
         (seen.boot_id() == context_.boot_id ? durable_position_ : inherited_position_);
}

}  // namespace listcast::directory
