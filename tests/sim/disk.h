// A replica's simulated disk, with the restart marker of directory::StoredState::is_current.
#pragma once

#include <deque>

#include "directory/storage.h"
#include "tests/sim/world.h"

namespace listcast::sim {

// Faulty disks that make a correct replica behave like one with a known bug.
enum class DiskDefect : uint8_t {
  kNone,
  // Reports a batch as complete before it is durable: acknowledgement before fsync.
  kEarlyCompletion,
  // Vouches for every disk, so the replica skips recovery: voting before recovery.
  kAlwaysCurrent,
};

class Disk {
 public:
  using Entries = std::map<std::string, std::string>;
  static constexpr Duration kMaxSyncDuration = 5ms;

  Disk(World& world, DiskDefect defect) : world_(world), defect_(defect) {}

  directory::StoredState read_state() const;
  // Returns the time from now until the batch's completion is reported.
  Duration start_write(std::vector<directory::StorageWrite> writes);
  // The oldest started write completes.
  void complete_write();
  void set_max_sync_duration(Duration duration) { max_sync_duration_ = duration; }

  // The process died. Some prefix of its unfinished writes survives.
  void abandon_writes();
  // The machine lost power after abandon_writes. The marker is in memory, so it is gone.
  void lose_power();
  // Restores every file of the node. The marker is no file, so it no longer matches them.
  void replace_entries(Entries entries);
  const Entries& get_entries() const { return entries_; }

 private:
  void apply_oldest_write();

  World& world_;
  DiskDefect defect_;
  Entries entries_;
  std::deque<std::vector<directory::StorageWrite>> pending_writes_;
  SimTime busy_until_ = World::kStartTime;
  Duration max_sync_duration_ = kMaxSyncDuration;
  bool has_marker_ = false;
  // With kEarlyCompletion: the entries as of the last background flush.
  Entries flushed_entries_;
  SimTime flush_time_ = World::kStartTime;
};

}  // namespace listcast::sim
