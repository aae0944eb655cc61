#include "directory/durable_positions.h"

#include <algorithm>

namespace listcast::directory {

void DurablePositions::load_positions(const proto::StoredNode& node) {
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
  for (NodeIndex index = 0; index < seen_positions_.size(); ++index) {
    if (seen_positions_[index].position() == 0) continue;
    proto::StoredNode::Peer& peer = *node.add_peers();
    peer.set_name(context_.placement.node_names[index]);
    *peer.mutable_seen_position() = seen_positions_[index];
  }
}

void DurablePositions::observe_peer(NodeIndex node, BootId boot_id, uint64_t position) {
  proto::SeenPosition& seen = seen_positions_[node];
  if (position <= seen.position()) return;
  seen.set_boot_id(boot_id);
  seen.set_position(position);
}

bool DurablePositions::adopt_lost_position(const proto::SeenPosition& seen) {
  const bool is_of_this_boot = seen.boot_id() == context_.boot_id;
  if (seen.position() <= (is_of_this_boot ? durable_position_ : inherited_position_)) return false;
  inherited_position_ = position_ = std::max(position_, seen.position());
  return true;
}

}  // namespace listcast::directory
