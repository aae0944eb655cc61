#include "tests/sim/disk.h"

namespace listcast::sim {
namespace {

// How often the kernel writes back data that nobody synced.
constexpr Duration kBackgroundFlushInterval = 5s;

}  // namespace

directory::StoredState Disk::read_state() const {
  return {entries_, has_marker_ || (defect_ == DiskDefect::kAlwaysCurrent && !entries_.empty())};
}

Duration Disk::start_write(std::vector<directory::StorageWrite> writes) {
  pending_writes_.push_back(std::move(writes));
  // Group commit: a write shares the sync of those before it, and never overtakes them.
  busy_until_ =
      std::max(busy_until_, world_.get_time() + world_.draw_duration(100us, max_sync_duration_));
  return busy_until_ - world_.get_time();
}

void Disk::complete_write() {
  if (defect_ == DiskDefect::kEarlyCompletion &&
      world_.get_time() >= flush_time_ + kBackgroundFlushInterval) {
    flushed_entries_ = entries_;
    flush_time_ = world_.get_time();
  }
  apply_oldest_write();
  has_marker_ = true;
}

void Disk::apply_oldest_write() {
  for (directory::StorageWrite& write : pending_writes_.front()) {
    if (write.value) {
      entries_[write.key] = std::move(*write.value);
    } else {
      entries_.erase(write.key);
    }
  }
  pending_writes_.pop_front();
}

void Disk::abandon_writes() {
  for (size_t count = world_.draw_integer(0, pending_writes_.size()); count > 0; --count) {
    apply_oldest_write();
  }
  pending_writes_.clear();
  busy_until_ = world_.get_time();
}

void Disk::lose_power() {
  if (defect_ == DiskDefect::kEarlyCompletion) entries_ = flushed_entries_;
  has_marker_ = false;
}

void Disk::replace_entries(Entries entries) {
  entries_ = flushed_entries_ = std::move(entries);
  has_marker_ = false;
}

}  // namespace listcast::sim
