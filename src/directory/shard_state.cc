#include "directory/shard_state.h"

#include <algorithm>

#include "directory/timeline.h"

namespace listcast::directory {

void merge_content(ShardContent& content, const ShardContent& other) {
  content.purge_floor = std::max(content.purge_floor, other.purge_floor);
  content.min_issue_time_ms = std::max(content.min_issue_time_ms, other.min_issue_time_ms);
  content.restore_counter = std::max(content.restore_counter, other.restore_counter);
  for (const auto& [call_name, value] : other.values) {
    auto& latest = content.values[call_name];
    if (value.first > latest.first) latest = value;
  }
  std::erase_if(content.values, [&](const auto& entry) {
    return entry.second.first.counter <= content.purge_floor;
  });
}

bool has_common_timeline(std::span<const ShardSnapshot> snapshots) {
  return std::ranges::all_of(snapshots, [&](const ShardSnapshot& left) {
    return std::ranges::none_of(snapshots, [&](const ShardSnapshot& right) {
      return are_timelines_different(left.timeline_ids, right.timeline_ids);
    });
  });
}

ShardSnapshot take_snapshot(const Shard& shard, const std::string& after_name, size_t limit) {
  ShardSnapshot snapshot{.is_intact = shard.timeline.is_intact(),
                         .timeline_ids = {shard.timeline.ids().begin(), shard.timeline.ids().end()},
                         .content = {.purge_floor = shard.purge_floor,
                                     .min_issue_time_ms = shard.min_issue_time_ms,
                                     .restore_counter = shard.restore_counter}};
  auto& values = snapshot.content.values;
  for (auto iterator = shard.registers.upper_bound(after_name);
       iterator != shard.registers.end() && values.size() < limit; ++iterator) {
    const auto& [call_name, entry] = *iterator;
    if (entry.value) values.try_emplace(values.end(), call_name, entry.accepted, entry.value);
  }
  return snapshot;
}

}  // namespace listcast::directory
