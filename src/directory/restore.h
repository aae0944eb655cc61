// Turns a backup into the content that the replicas of a stopped shard install.
#pragma once

#include "base/random.h"
#include "directory/backup_file.h"
#include "directory/revocation.h"
#include "directory/shard_state.h"

namespace listcast::directory {

struct RestoreOptions {
  // Otherwise the restored calls end, and all earlier tokens are refused.
  bool keeps_members = false;
  bool records_events = false;
  // At least the DiskStatus::counter of every node.
  uint64_t counter = 0;
  uint64_t directory_id = 0;
  RevocationClock clock;
  // That of the remaining disks, which a restore after the backup may have raised.
  int64_t min_issue_time_ms = 0;
  // That of the remaining disks. See find_common_ancestor.
  std::optional<uint64_t> ancestor;
};

// Returns the id for a restore of `backup_id` onto blank disks. It differs, which fences the former
// machines, and keeps the upper half, by which the directory still recognizes its earlier backups.
uint64_t derive_directory_id(uint64_t backup_id, Random& random);
bool have_common_origin(uint64_t left_id, uint64_t right_id);

// Returns what the disks' timelines share if they are one, or a restore has made some from the
// other.
std::optional<uint64_t> find_common_ancestor(std::span<const ShardSnapshot> snapshots);
// Merges the copies that the disks of a stopped shard hold.
BackupShard merge_surviving_disks(std::span<const ShardSnapshot> snapshots);

// Replaces each value of `backup` with any later one that an intact disk holds, so that a restore
// undoes no change that is left. The registers of `excluded_call_name` stay. Requires
// have_common_origin, unless `disks` are blank.
void adopt_later_values(Backup& backup, const Backup& disks, std::string_view excluded_call_name);

// Throws BackupError if `backup` lacks the shard, or does not suit `options`.
ShardInstallation prepare_installation(const Backup& backup, uint32_t shard_index,
                                       const RestoreOptions& options, Random& random);

}  // namespace listcast::directory
