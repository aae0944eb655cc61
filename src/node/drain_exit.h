#pragma once

#include <mutex>

#include "base/time.h"

namespace listcast::node {

// Lets a monitor tell a kill during a drain from the drain's end: a node that has reported calls to
// a poll keeps running until the next poll. Thread-safe.
class DrainExit {
 public:
  // Spans a poll of the monitors.
  static constexpr Duration kDelay = 2s;

  // Returns the time for which try_exit will fail: kDelay, or zero if it has succeeded.
  Duration postpone_exit(TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (has_exited_) return {};
    earliest_time_ = now + kDelay;
    return kDelay;
  }

  // Call it once the drain is complete. Returns whether the node may exit.
  bool try_exit(TimePoint now) {
    const std::lock_guard lock(mutex_);
    return has_exited_ = now >= earliest_time_;
  }

 private:
  std::mutex mutex_;
  TimePoint earliest_time_;
  bool has_exited_ = false;
};

}  // namespace listcast::node
