#pragma once

#include <algorithm>

#include "base/time.h"

namespace listcast::relay {

// Decides how long a worker holds packets in order to send them as trains. Delay is spent only
// when the CPU needs it: none at low load, and the whole budget well before saturation.
class HoldPolicy {
 public:
  void set_max_hold_time(Duration max_hold_time) { max_hold_time_ = max_hold_time; }

  void count_copies(size_t count) { copy_count_ += count; }

  void update(TimePoint now) {
    if (now < window_start_ + kWindow) return;
    const double rate = static_cast<double>(copy_count_) / to_seconds(now - window_start_);
    // Follows a rise quickly, because a survivor's load doubles when its neighbor fails.
    const double gain = now >= window_start_ + 10 * kWindow ? 1 : rate > 1.5 * rate_ ? 0.3 : 0.1;
    rate_ += gain * (rate - rate_);
    window_start_ = now;
    copy_count_ = 0;
    const double fraction = std::clamp((rate_ - kLowRate) / (kHighRate - kLowRate), 0.0, 1.0);
    hold_time_ = from_seconds(fraction * to_seconds(max_hold_time_));
  }

  Duration get_hold_time() const { return hold_time_; }

 private:
  static constexpr Duration kWindow = 50ms;
  // Copies per second. Unbatched, the lower rate takes about a quarter of a core.
  static constexpr double kLowRate = 60'000;
  static constexpr double kHighRate = 100'000;

  Duration max_hold_time_{};
  Duration hold_time_{};
  TimePoint window_start_;
  size_t copy_count_ = 0;
  double rate_ = 0;
};

}  // namespace listcast::relay
