#include "directory/durable_positions.h"

#include <algorithm>

namespace listcast::directory {
namespace {

constexpr int kMaxEndedLineageCount = 4;

}  // namespace

void DurablePositions::load_positions(const proto::StoredNode& node) {
  lineage_id_ = node.lineage_id();
  position_ = started_position_ = durable_position_ = inherited_position_ = node.position();
  const std::vector<std::string>& names = context_.placement.node_names;
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    const auto name = std::ranges::find(names, peer.name());
    if (name != names.end()) seen_positions_[name - names.begin()] = peer.seen_position();
  }
}

void DurablePositions::start_batch(bool changes_register, proto::StoredNode& node) {
  started_position_ = position_ += changes_register ? 1 : 0;
  node.set_position(position_);
  node.set_lineage_id(lineage_id_);
  for (NodeIndex index = 0; index < seen_positions_.size(); ++index) {
    if (seen_positions_[index].ByteSizeLong() == 0) continue;
    proto::StoredNode::Peer& peer = *node.add_peers();
    peer.set_name(context_.placement.node_names[index]);
    *peer.mutable_seen_position() = seen_positions_[index];
  }
}

void DurablePositions::start_lineage() {
  lineage_id_ = context_.random() | 1;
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

void DurablePositions::observe_peer(NodeIndex node, BootId boot_id, uint64_t position) {
  proto::SeenPosition& seen = seen_positions_[node];
  if (position <= seen.position()) return;
  seen.set_boot_id(boot_id);
  seen.set_position(position);
}

bool DurablePositions::is_rolled_back(const proto::SeenPosition& seen) const {
  if (seen.lineage_id() != lineage_id_)
    return std::ranges::count(seen.ended_lineage_ids(), lineage_id_) > 0;
  return seen.position() >
         (seen.boot_id() == context_.boot_id ? durable_position_ : inherited_position_);
}

}  // namespace listcast::directory
