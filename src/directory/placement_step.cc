#include "directory/placement_step.h"

#include <fmt/format.h>

#include <stdexcept>

#include "directory/handover.h"

namespace listcast::directory {
namespace {

// Throws std::runtime_error if a replica that stays among `next_names` has yet to recover. A
// reversal does not wait for unreachable ones.
void check_recovered(const NodeContext& context, const PeerNetwork& network, const Shard& shard,
                     const std::vector<std::string>& next_names) {
  for (const NodeIndex node : shard.nodes) {
    const std::string& name = context.placement.node_names[node];
    const bool is_recovering = node == context.placement.own_node ? !shard.is_recovered
                               : network.is_reachable(node)
                                   ? !network.is_voting(node, shard)
                                   : std::ranges::count(shard.recovering_names, name) > 0 &&
                                         !is_reversal(shard, next_names);
    if (!is_recovering || !std::ranges::binary_search(next_names, name)) continue;
    throw std::runtime_error(fmt::format(
        "the shard placement cannot change yet: {} has not recovered shard {}", name, shard.index));
  }
}

// Throws std::runtime_error if most of the shard's replicas are reachable, and most of
// `next_names` are not.
void check_majority(const NodeContext& context, const PeerNetwork& network, const Shard& shard,
                    const std::vector<std::string>& next_names) {
  const auto list_unreachable = [&](std::vector<std::string> names) {
    std::erase_if(names, [&](const std::string& name) {
      const std::optional<NodeIndex> node = context.placement.find_node_index(name);
      // An added node may start later.
      return !node || node == context.placement.removed_node ||
             node == context.placement.own_node || network.is_reachable(*node);
    });
    return names;
  };
  const std::vector<std::string> unreachable_names = list_unreachable(next_names);
  if (unreachable_names.size() <= next_names.size() / 2 ||
      list_unreachable(context.placement.shard_names[shard.index]).size() >=
          shard.get_quorum_size()) {
    return;
  }
  throw std::runtime_error(
      fmt::format("the shard placement cannot change yet: shard {} would have no majority "
                  "without {}; start or "
                  "replace a node that is unreachable, or distribute the previous file with a "
                  "higher revision",
                  shard.index, fmt::join(unreachable_names, ", ")));
}

}  // namespace

void check_placement_step(const NodeContext& context, const PeerNetwork& network,
                          const Placement& placement, bool has_directory_id) {
  const Placement::ShardNames& previous_names =
      placement.get_previous_names(context.placement.hash, context.placement.number);
  // Refusing a step that a peer has taken would leave the nodes divided.
  if (!network.has_peer_taken_step(placement.hash) && has_directory_id) {
    for (const Shard* shard : context.shard_table) {
      const std::vector<std::string>& names = placement.shard_names[shard->index];
      if (names == previous_names[shard->index]) continue;
      check_recovered(context, network, *shard, names);
      check_majority(context, network, *shard, names);
    }
  }
}

}  // namespace listcast::directory
