#pragma once

#include <algorithm>
#include <vector>

#include "link/timing.h"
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

  // A datagram has arrived `delay` after its gap opened. Gaps settle that much later for a while,
  // because a datagram that is counted as lost stays so.
  void handle_reordering(TimePoint now, Duration delay) {
    const Duration allowance = std::min(delay * 5 / 4, kMaxResultAge);
    if (allowance <= kReorderAllowance) return;
    allowance_ = std::max(allowance_, allowance);
    allowance_reset_time_ = now + kAllowanceResetTimeout;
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
  // Longer than the window of a verdict, so that isolated late datagrams never add up to one.
  static constexpr Duration kAllowanceResetTimeout = 30s;

  struct Checkpoint {
    TimePoint time;
    uint64_t expected_count = 0;
    // How many counters below `expected_count` have not arrived.
    uint64_t missing_count = 0;
  };

  void advance_checkpoints(TimePoint now, DirectionCounters& counters) {
    if (now >= allowance_reset_time_) allowance_ = kReorderAllowance;
    while (!checkpoints_.empty() && now >= checkpoints_.front().time + allowance_) {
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
  Duration allowance_ = kReorderAllowance;
  TimePoint allowance_reset_time_;
};

}  // namespace listcast::link
