#pragma once

#include <algorithm>
#include <vector>

#include "base/reorder_allowance.h"
#include "link/timing.h"
#include "link/types.h"

namespace listcast::link {

// Maintains the datagram counts of a session's inbound direction.
class LossCounter {
 public:
  static constexpr Duration kReorderAllowance = ReorderAllowance::kMinDuration;

  // Counts the gap before `counter` as received, because this host has dropped its datagrams.
  static void skip_gap(uint64_t counter, DirectionCounters& counters) {
    counters.received_count += counter - counters.expected_count;
  }

  // A datagram has arrived `delay` after its gap opened.
  void handle_reordering(TimePoint now, Duration delay) {
    allowance_.handle_reordering(now, delay);
  }

  // `counter` belongs to an authentic datagram that is no duplicate.
  void count_datagram(TimePoint now, uint64_t counter, DirectionCounters& counters) {
    // It has been counted as lost. Counting it as received too would cancel the next real drop.
    if (counter < settled_count_) return;
    if (counter < counters.expected_count) {
      for (Checkpoint& checkpoint : checkpoints_) {
        if (counter < checkpoint.expected_count && checkpoint.missing_count > 0)
          --checkpoint.missing_count;
      }
    }
    counters.expected_count = std::max(counters.expected_count, counter + 1);
    // A reordered datagram may fill a skipped gap.
    counters.received_count = std::min(counters.received_count + 1, counters.expected_count);
    if (now >= next_checkpoint_time_) advance_checkpoints(now, counters);
  }

 private:
  struct Checkpoint {
    TimePoint time;
    uint64_t expected_count = 0;
    // How many counters below `expected_count` have not arrived.
    uint64_t missing_count = 0;
  };

  void advance_checkpoints(TimePoint now, DirectionCounters& counters) {
    while (!checkpoints_.empty() &&
           now >= checkpoints_.front().time + allowance_.get_duration(now)) {
      counters.lost_count = std::max(counters.lost_count, checkpoints_.front().missing_count);
      settled_count_ = checkpoints_.front().expected_count;
      checkpoints_.erase(checkpoints_.begin());
    }
    checkpoints_.push_back(
        {now, counters.expected_count, counters.expected_count - counters.received_count});
    next_checkpoint_time_ = now + kReorderAllowance;
  }

  // The gaps below this counter are in `lost_count`.
  uint64_t settled_count_ = 0;
  TimePoint next_checkpoint_time_ = TimePoint::min();
  // The unsettled ones, oldest first. They are at least kReorderAllowance apart.
  std::vector<Checkpoint> checkpoints_;
  ReorderAllowance allowance_;
};

}  // namespace listcast::link
