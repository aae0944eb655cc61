#pragma once

#include <algorithm>
#include <utility>

#include "link/types.h"

namespace listcast::link {

// Maintains the datagram counts of a session's inbound direction.
class LossCounter {
 public:
  // Far above the reordering of real paths, and short against the time to attribute loss.
  static constexpr Duration kReorderAllowance = 500ms;

  // Counts the gap before `counter` as received, because this host has dropped its datagrams.
  static void skip_gap(uint64_t counter, DirectionCounters& counters) {
    counters.received_count += counter - counters.expected_count;
  }

  // `counter` belongs to an authentic datagram that is no duplicate.
  void count_datagram(TimePoint now, uint64_t counter, DirectionCounters& counters) {
    // It has been counted as lost. Counting it as received too would cancel the next real drop.
    if (counter < settled_count_) return;
    counters.expected_count = std::max(counters.expected_count, counter + 1);
    // A reordered datagram may fill a skipped gap.
    counters.received_count = std::min(counters.received_count + 1, counters.expected_count);
    if (counter < checkpoint_expected_count_ && checkpoint_missing_count_ > 0) {
      --checkpoint_missing_count_;
    }
    if (now < settle_time_) return;
    counters.lost_count = std::max(counters.lost_count, checkpoint_missing_count_);
    settled_count_ = std::exchange(checkpoint_expected_count_, counters.expected_count);
    checkpoint_missing_count_ = counters.expected_count - counters.received_count;
    settle_time_ = now + kReorderAllowance;
  }

 private:
  // The gaps below this counter are in `lost_count`.
  uint64_t settled_count_ = 0;
  uint64_t checkpoint_expected_count_ = 0;
  // How many counters below the checkpoint have not arrived.
  uint64_t checkpoint_missing_count_ = 0;
  TimePoint settle_time_ = TimePoint::min();
};

}  // namespace listcast::link
