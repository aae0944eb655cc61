#include "directory/handover.h"

#include <algorithm>

namespace listcast::directory {
namespace {

const proto::Handover::ServedDisk* find_served_disk(const proto::Handover& handover,
                                                    const std::string& node_name) {
  const auto& disks = handover.served_disks();
  const auto disk = std::ranges::find(disks, node_name, &proto::Handover::ServedDisk::node_name);
  return disk == disks.end() ? nullptr : &*disk;
}

// `handover` is the next one of a shard that has had `previous`.
void list_added_nodes(proto::Handover& handover, const proto::Handover& previous,
                      const std::string& own_name, const std::vector<std::string>& names) {
  for (const proto::Handover::AddedNode& node : previous.added_nodes()) {
    // In the next placement it could recover from other donors.
    if (!std::ranges::binary_search(names, node.node_name())) *handover.add_added_nodes() = node;
  }
  if (std::ranges::count(handover.previous_names(), own_name) == 0) return;
  std::set<std::string> added_names(names.begin(), names.end());
  for (const std::vector<std::string>& earlier_names : list_open_placements(handover)) {
    for (const std::string& name : earlier_names) added_names.erase(name);
  }
  for (const std::string& name : added_names) {
    proto::Handover::AddedNode& node = *handover.add_added_nodes();
    node.set_node_name(name);
    node.set_quorum_size(handover.previous_names_size() / 2 + 1);
  }
}

}  // namespace

void start_handover(Shard& shard, const std::string& own_name,
                    const std::vector<std::string>& previous_names,
                    const std::vector<std::string>& names) {
  const auto is_replica = [&](const std::string& name) {
    return std::ranges::binary_search(names, name);
  };
  proto::Handover handover;
  handover.mutable_previous_names()->Assign(previous_names.begin(), previous_names.end());
  std::set<std::string> holder_names(previous_names.begin(), previous_names.end());
  if (!shard.handover.is_settled()) {
    holder_names.insert(shard.handover.leaving_names().begin(),
                        shard.handover.leaving_names().end());
    for (const std::vector<std::string>& earlier_names : list_open_placements(shard.handover)) {
      handover.add_earlier_placements()->mutable_names()->Assign(earlier_names.begin(),
                                                                 earlier_names.end());
    }
  }
  for (const std::string& name : holder_names) {
    if (!is_replica(name)) handover.add_leaving_names(name);
  }
  list_added_nodes(handover, shard.handover, own_name, names);
  handover.set_is_source(shard.is_recovered);
  if (shard.handover.is_source() && is_reversal(shard, names)) {
    handover.set_is_reversal_source(true);
    for (const std::string& name : shard.recovering_names) {
      if (find_served_disk(shard.handover, name) == nullptr) handover.add_unserved_names(name);
    }
  }

  std::vector<std::string> recovering_names;
  for (const std::string& name : names) {
    const bool is_left_over = std::ranges::count(shard.recovering_names, name) > 0;
    // A smaller majority need not include a replica that has a saved change.
    if (is_left_over || names.size() < previous_names.size() ||
        !std::ranges::binary_search(previous_names, name)) {
      recovering_names.push_back(name);
    }
    // It may have voted in the previous placement. No lineage has the id 0.
    if (is_left_over) handover.add_served_disks()->set_node_name(name);
  }
  shard.is_recovered &= is_replica(own_name) && std::ranges::count(recovering_names, own_name) == 0;
  shard.recovering_names = std::move(recovering_names);
  shard.handover = std::move(handover);
}

std::set<std::vector<std::string>> list_open_placements(const proto::Handover& handover) {
  std::set<std::vector<std::string>> placements;
  if (!handover.previous_names().empty())
    placements.emplace(handover.previous_names().begin(), handover.previous_names().end());
  for (const proto::Handover::ReplicaSet& placement : handover.earlier_placements())
    placements.emplace(placement.names().begin(), placement.names().end());
  return placements;
}

bool is_reversal(const Shard& shard, const std::vector<std::string>& names) {
  return std::ranges::equal(shard.handover.previous_names(), names);
}

bool is_any_source(const proto::Handover& handover) {
  return handover.is_source() || handover.is_reversal_source();
}

void revoke_sources(proto::Handover& handover) {
  handover.clear_is_source();
  handover.clear_is_reversal_source();
}

bool record_recovery(Shard& shard, const std::string& node_name) {
  if (std::erase(shard.recovering_names, node_name) == 0) return false;
  if (shard.recovering_names.empty()) {
    shard.handover.Clear();
    shard.handover.set_is_settled(true);
  }
  return true;
}

bool grant_handover(Shard& shard, const std::string& node_name, uint64_t lineage_id) {
  if (!is_any_source(shard.handover) || lineage_id == 0 ||
      std::ranges::count(shard.recovering_names, node_name) == 0) {
    return false;
  }
  if (const auto* disk = find_served_disk(shard.handover, node_name))
    return disk->lineage_id() == lineage_id;
  // From 1 replica to 5, the last one can recover from the others, and this one would not know.
  if (shard.handover.previous_names_size() == 1 &&
      std::cmp_greater_equal(shard.handover.served_disks_size(), shard.get_quorum_size()))
    return false;
  proto::Handover::ServedDisk& disk = *shard.handover.add_served_disks();
  disk.set_node_name(node_name);
  disk.set_lineage_id(lineage_id);
  return true;
}

bool observe_recovering_disk(Shard& shard, const std::string& node_name, uint64_t disk_id) {
  using AddedNode = proto::Handover::AddedNode;
  auto& nodes = *shard.handover.mutable_added_nodes();
  const auto node = std::ranges::find(nodes, node_name, &AddedNode::node_name);
  if (node == nodes.end()) return false;
  if (disk_id == 0 || (node->disk_id() != 0 && node->disk_id() != disk_id)) {
    nodes.erase(node);
    return true;
  }
  node->set_disk_id(disk_id);
  // From 1 replica to 5, the last one can recover from the other three.
  const auto last_node = std::ranges::find(nodes, 0, &AddedNode::disk_id);
  if (shard.nodes.size() == kMaxReplicaCount && shard.handover.previous_names_size() == 1 &&
      std::ranges::count(nodes, 0, &AddedNode::disk_id) == 1) {
    nodes.erase(last_node);
  }
  return true;
}

bool covers_reversal(const Shard& shard,
                     const std::map<std::string, const proto::Handover*>& donors) {
  auto sources = donors;
  std::erase_if(sources, [](const auto& donor) { return !donor.second->is_reversal_source(); });
  if (sources.size() < shard.get_quorum_size()) return false;
  const auto& previous_names = sources.begin()->second->previous_names();
  const auto is_covered = [&](const std::string& name) {
    const size_t unserved_count = std::ranges::count_if(sources, [&](const auto& source) {
      return std::ranges::count(source.second->unserved_names(), name) > 0;
    });
    return sources.contains(name) || unserved_count >= shard.get_quorum_size();
  };
  return std::ranges::count_if(previous_names, is_covered) > previous_names.size() / 2;
}

}  // namespace listcast::directory
