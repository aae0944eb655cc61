#include "directory/restore.h"

#include <fmt/format.h>

#include <algorithm>

#include "directory/call_events.h"
#include "directory/call_record.h"

namespace listcast::directory {
namespace {

constexpr uint64_t kOriginMask = 0xffff'ffff'0000'0000;

// A restore keeps these bits of the timeline id that it replaces. A repetition then tells the disks
// that an interrupted one has reached from those of another history.
constexpr uint64_t kAncestorMask = 0xffff'ffff;

const BackupShard& get_usable_shard(const Backup& backup, uint32_t shard_index,
                                    bool keeps_members) {
  const auto shard = backup.shards.find(shard_index);
  if (shard == backup.shards.end()) {
    throw BackupError(fmt::format(
        "lacks shard {}: a restore saved it, with only the shards that were stopped then",
        shard_index));
  }
  if (keeps_members && shard->second.source == BackupSource::kSeveralTimelines) {
    throw BackupError(fmt::format(
        "has several histories of shard {}, so --keep-members cannot tell who is a member",
        shard_index));
  }
  return shard->second;
}

}  // namespace

uint64_t derive_directory_id(uint64_t backup_id, Random& random) {
  return backup_id ^ ((random() | 1) & ~kOriginMask);
}

bool have_common_origin(uint64_t left_id, uint64_t right_id) {
  return ((left_id ^ right_id) & kOriginMask) == 0;
}

std::optional<uint64_t> find_common_ancestor(std::span<const ShardSnapshot> snapshots) {
  for (const ShardSnapshot& first : snapshots) {
    for (const uint64_t id : first.timeline_ids) {
      const auto is_related = [&](uint64_t other) { return ((id ^ other) & kAncestorMask) == 0; };
      if (std::ranges::all_of(snapshots, [&](const ShardSnapshot& snapshot) {
            return snapshot.timeline_ids.empty() ||
                   std::ranges::any_of(snapshot.timeline_ids, is_related);
          }))
        return id & kAncestorMask;
    }
  }
  return std::nullopt;
}

BackupShard merge_surviving_disks(std::span<const ShardSnapshot> snapshots) {
  BackupShard shard{!has_common_timeline(snapshots) && !find_common_ancestor(snapshots)
                        ? BackupSource::kSeveralTimelines
                    : std::ranges::any_of(snapshots, &ShardSnapshot::is_intact)
                        ? BackupSource::kOneTimeline
                        : BackupSource::kNoIntactDisk};
  for (const ShardSnapshot& snapshot : snapshots) merge_content(shard.content, snapshot.content);
  return shard;
}

void adopt_later_values(Backup& backup, const Backup& disks, std::string_view excluded_call_name) {
  // A restore onto blank disks changes the id, and starts above the ballots of its file. The
  // ballots alone do not tell whether `disks` or `backup` is of the later history.
  const bool is_same_history = backup.directory_id == disks.directory_id;
  for (const auto& [index, disk] : disks.shards) {
    const auto shard = backup.shards.find(index);
    if (shard == backup.shards.end() || disk.source != BackupSource::kOneTimeline) continue;
    ShardContent& content = shard->second.content;
    for (const auto& [name, accepted] : disk.content.values) {
      if (accepted.first.counter <= content.purge_floor ||
          get_call_name(name) == excluded_call_name ||
          (!is_same_history && accepted.second->change_ms() <= backup.time_ms))
        continue;
      auto& latest = content.values[name];
      if (accepted.first > latest.first) latest = accepted;
    }
  }
}

ShardInstallation prepare_installation(const Backup& backup, uint32_t shard_index,
                                       const RestoreOptions& options, Random& random) {
  const BackupShard& shard = get_usable_shard(backup, shard_index, options.keeps_members);
  uint64_t timeline_id = random() | 1;
  if (options.ancestor) timeline_id = (timeline_id << 32) | *options.ancestor;
  ShardInstallation installation{shard_index, options.directory_id, timeline_id, shard.content};
  ShardContent& content = installation.content;
  content.min_issue_time_ms = std::max(content.min_issue_time_ms, options.min_issue_time_ms);
  // Without an intact disk, any kick may be lost.
  const bool keeps_members = options.keeps_members && shard.source != BackupSource::kNoIntactDisk;
  if (!keeps_members) {
    content.min_issue_time_ms = std::max<int64_t>(content.min_issue_time_ms,
                                                  options.clock.now.time_since_epoch() / 1ms + 1);
  }
  uint64_t counter = std::max(options.counter, content.purge_floor);
  for (const auto& [name, accepted] : content.values)
    counter = std::max(counter, accepted.first.counter);
  const Ballot ballot{counter + 1, installation.timeline_id};

  for (auto& [name, accepted] : content.values) {
    accepted.first = ballot;
    if (!is_active(*accepted.second)) continue;
    CallRecord record(name, {.value = accepted.second, .may_be_restored = true}, ballot.counter,
                      options.records_events, TimePoint(), options.clock, random);
    if (!record.restore_call(shard.source == BackupSource::kMajority ? backup.time_ms : 0,
                             keeps_members)) {
      throw BackupError(
          fmt::format("has a roster of call {:?} that this release cannot read", name));
    }
    accepted.second = record.build_value();
  }
  return installation;
}

}  // namespace listcast::directory
