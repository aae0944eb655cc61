#pragma once

#include <optional>
#include <vector>

#include "base/token_bucket.h"
#include "link/packetizer.h"
#include "link/payload.h"

namespace listcast::link {

// A session's waiting records: two priorities, one flush deadline and an optional pacer.
class SendQueue {
 public:
  void push(TimePoint now, uint8_t type, Payload record, const SendOptions& options);

  // Adds all priority records, and the others that the pacer allows, to `packetizer`. Returns how
  // many records it dropped because they had waited too long.
  size_t select_records(TimePoint now, Packetizer& packetizer);
  // Removes the selected records after they were sent as `wire_size` bytes.
  void remove_selected(TimePoint now, size_t wire_size);

  void set_pacing_rate(TimePoint now, double bits_per_second);
  // Returns when the next record is due.
  TimePoint get_deadline() const {
    return std::min(priority_deadline_,
                    pacer_ && !bulk_entries_.empty() ? get_paced_deadline() : bulk_deadline_);
  }
  size_t get_size() const { return size_; }
  Duration get_delay(TimePoint now) const {
    return bulk_entries_.empty() ? 0ns : now - bulk_entries_[0].enqueue_time;
  }

  // Start loading the queue's entries, and later the records that they point to, into the cache.
  void prefetch_entries() const;
  void prefetch_records() const;

 private:
  struct Entry {
    Payload record;
    TimePoint enqueue_time;
    uint32_t size;
    uint8_t type;
  };

  TimePoint get_paced_deadline() const;

  std::vector<Entry> priority_entries_;
  std::vector<Entry> bulk_entries_;
  size_t selected_bulk_count_ = 0;
  size_t size_ = 0;
  TimePoint priority_deadline_ = kNever;
  TimePoint bulk_deadline_ = kNever;
  std::optional<TokenBucket> pacer_;
};

}  // namespace listcast::link
