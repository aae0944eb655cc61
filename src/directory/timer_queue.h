#pragma once

#include <optional>
#include <queue>
#include <vector>

#include "base/time.h"

namespace listcast::directory {

// Keys in order of deadline, then of insertion. Entries cannot be cancelled: the owner ignores
// those that it no longer needs.
template <typename KeyType>
class TimerQueue {
 public:
  void schedule(TimePoint deadline, KeyType key) {
    entries_.push({deadline, next_sequence_++, std::move(key)});
  }

  std::optional<KeyType> pop_due(TimePoint now) {
    if (get_next_deadline() > now) return std::nullopt;
    KeyType key = std::move(entries_.top().key);
    entries_.pop();
    return key;
  }

  TimePoint get_next_deadline() const {
    return entries_.empty() ? kNever : entries_.top().deadline;
  }

 private:
  struct Entry {
    TimePoint deadline;
    uint64_t sequence = 0;
    mutable KeyType key;

    bool operator<(const Entry& other) const {
      return std::pair(deadline, sequence) > std::pair(other.deadline, other.sequence);
    }
  };

  std::priority_queue<Entry> entries_;
  uint64_t next_sequence_ = 0;
};

}  // namespace listcast::directory
