#pragma once

#include <algorithm>

#include "base/assert.h"
#include "directory/timing.h"

namespace listcast::directory {

// Congestion control for a proposer: limits its rounds in flight so that messages do not queue at
// the replicas. Under overload, requests then wait at the proposer, where they cost nothing, are
// ordered by priority and share rounds. Queues at the replicas would instead set off every
// retransmission timer at once.
class RoundWindow {
 public:
  bool is_full() const { return round_count_ >= size_; }
  void add_round() { ++round_count_; }
  void remove_round() {
    LISTCAST_ASSERT(round_count_ > 0);
    --round_count_;
  }

  // A phase that needs no disk write took `duration`, and would take at most `base_rtt` if idle.
  void record_phase(TimePoint now, Duration duration, Duration base_rtt) {
    if (duration <= base_rtt + kMaxMessageDelay) {
      size_ = std::min(size_ + kIncrease, kMaxSize);
    } else if (now - duration >= decrease_time_) {
      // Only a phase that began after the last decrease can show that it was not enough.
      size_ = std::max(std::min<double>(size_, round_count_) * kDecreaseFactor, kMinSize);
      decrease_time_ = now;
    }
  }

 private:
  static constexpr double kIncrease = 0.25;
  static constexpr double kDecreaseFactor = 0.7;
  // At a 340 ms round trip these allow 190 and 12,000 changed calls per second.
  static constexpr double kMinSize = 128;
  static constexpr double kMaxSize = 8192;

  double size_ = kMaxSize;
  size_t round_count_ = 0;
  TimePoint decrease_time_;
};

}  // namespace listcast::directory
