#pragma once

#include <algorithm>

#include "base/time.h"

namespace listcast {

// How long a missing datagram may still be a reordered one. A datagram that is counted as lost
// stays so, so the allowance grows for a while on a link that has delivered one that late.
class ReorderAllowance {
 public:
  // Far above the reordering of real paths, and short against the time to attribute loss.
  static constexpr Duration kMinDuration = 500ms;
  static constexpr Duration kMaxDuration = 3s;

  // A datagram has arrived `delay` after its gap opened.
  void handle_reordering(TimePoint now, Duration delay) {
    const Duration duration = std::min(delay * 5 / 4, kMaxDuration);
    if (duration <= kMinDuration) return;
    raised_duration_ = std::max(get_duration(now), duration);
    reset_time_ = now + kResetTimeout;
  }

  Duration get_duration(TimePoint now) const {
    return now < reset_time_ ? raised_duration_ : kMinDuration;
  }

 private:
  // Longer than the window of a verdict, so that isolated late datagrams never add up to one.
  static constexpr Duration kResetTimeout = 30s;

  Duration raised_duration_ = kMinDuration;
  TimePoint reset_time_;
};

}  // namespace listcast
