#include "directory/cold_start.h"

#include <algorithm>
#include <set>

#include "directory/handover.h"
#include "directory/timeline.h"

namespace listcast::directory {
namespace {

using Disks = std::map<std::string, DiskReport>;
using Names = std::set<std::string>;

bool has_lost_no_vote(const std::string& name, const Disks& disks) {
  const auto disk = disks.find(name);
  if (disk != disks.end() && disk->second.timeline.is_intact()) return true;
  size_t witness_count = 0;
  for (const auto& [witness_name, witness] : disks) {
    for (const proto::Handover::AddedNode& node : witness.handover.added_nodes()) {
      const bool is_only_disk =
          node.disk_id() == 0 || (disk != disks.end() && node.disk_id() == disk->second.disk_id);
      if (witness.timeline.is_intact() && node.node_name() == name && is_only_disk &&
          ++witness_count >= node.quorum_size()) {
        return true;
      }
    }
  }
  return false;
}

Names list_lost_disks(const std::vector<std::string>& replica_names, const Disks& disks,
                      bool is_settled) {
  // A restore that has yet to reach a replica would undo the rotation there.
  if (std::ranges::any_of(disks,
                          [](const auto& disk) { return disk.second.timeline.is_installed(); })) {
    Names names(replica_names.begin(), replica_names.end());
    std::erase_if(names, [&](const auto& name) { return disks.at(name).timeline.is_intact(); });
    return names;
  }
  std::set<std::vector<std::string>> placements = {replica_names};
  for (const auto& [name, disk] : disks) {
    if (!is_settled) placements.merge(list_open_placements(disk.handover));
  }
  Names lost_names;
  for (std::vector<std::string> names : placements) {
    const size_t replica_count = names.size();
    std::erase_if(names, [&](const std::string& name) { return has_lost_no_vote(name, disks); });
    if (2 * names.size() >= replica_count) lost_names.insert(names.begin(), names.end());
  }
  return lost_names;
}

std::optional<StoppedShard> compare_timelines(const Shard& shard, Disks disks) {
  std::erase_if(disks, [](const auto& disk) {
    return !disk.second.timeline.is_intact() || disk.second.timeline.ids().empty();
  });
  StoppedShard stop{shard.index, StopReason::kTimelinesDiffer};
  bool has_conflict = false;
  for (const auto& [name, disk] : disks) {
    stop.node_names.push_back(name);
    // The disks of one timeline get the same time.
    int64_t& time_ms = stop.timeline_start_times_ms[name];
    for (const auto& [other_name, other] : disks) {
      const bool is_different = are_timelines_different(disk.timeline.ids(), other.timeline.ids());
      has_conflict |= is_different;
      if (!is_different) time_ms = std::max(time_ms, other.timeline.start_time_ms());
    }
  }
  return has_conflict ? std::optional(stop) : std::nullopt;
}

}  // namespace

std::optional<StoppedShard> check_cold_start(const Shard& shard,
                                             const std::vector<std::string>& replica_names,
                                             const Disks& disks, bool is_settled) {
  if (std::optional<StoppedShard> stop = compare_timelines(shard, disks)) return stop;
  if (const Names names = list_lost_disks(replica_names, disks, is_settled); !names.empty())
    return StoppedShard{shard.index, StopReason::kTooFewIntactDisks, {names.begin(), names.end()}};
  return std::nullopt;
}

}  // namespace listcast::directory
