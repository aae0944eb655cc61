#pragma once

#include <algorithm>
#include <mutex>

#include "base/token_bucket.h"

namespace listcast::gateway {

// Spreads the notices of a drain, because each costs another gateway a handshake. Sans-I/O and
// thread-safe.
class DrainPacer {
 public:
  // The notices to `connection_count` connections take at most half of `drain_timeout`.
  DrainPacer(size_t connection_count, Duration drain_timeout)
      : DrainPacer(
            std::max(kNoticesPerSecond,
                     connection_count / to_seconds(std::max(drain_timeout / 2, kBurstDuration)))) {}

  // Returns whether another notice may leave. Call it at least once per kBurstDuration.
  bool try_take_notice(TimePoint now) {
    const std::lock_guard lock(mutex_);
    return notices_.try_consume(now);
  }

 private:
  // About a sixth of one other gateway's processor time.
  static constexpr double kNoticesPerSecond = 50;
  static constexpr Duration kBurstDuration = 200ms;

  explicit DrainPacer(double rate) : notices_(rate, rate * to_seconds(kBurstDuration)) {}

  std::mutex mutex_;
  TokenBucket notices_;
};

}  // namespace listcast::gateway
