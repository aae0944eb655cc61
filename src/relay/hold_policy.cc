#include "relay/hold_policy.h"

namespace listcast::relay {
namespace {

constexpr Duration kWindow = 50ms;
// The relay's copies per second. Unbatched, the lower rate takes about a third of a core.
constexpr double kLowRate = 55'000;
constexpr double kHighRate = 75'000;
// The ticks of a shorter hold cost more wakeups than they save sends.
constexpr Duration kMinHoldTime = 500us;

}  // namespace

void HoldPolicy::update_load(TimePoint now) {
  if (now < window_start_ + kWindow) return;
  const double rate = static_cast<double>(copy_count_) / to_seconds(now - window_start_);
  // Follows a rise quickly, because a survivor's load doubles when its neighbor fails.
  const double gain = now >= window_start_ + 10 * kWindow ? 1 : rate > 1.5 * rate_ ? 0.2 : 0.1;
  rate_ += gain * (rate - rate_);
  window_start_ = now;
  copy_count_ = 0;

  const double relay_rate = exchange_ ? exchange_(rate_) : rate_;
  const double fraction = std::clamp((relay_rate - kLowRate) / (kHighRate - kLowRate), 0.0, 1.0);
  hold_time_ = from_seconds(fraction * to_seconds(max_hold_time_));
  if (hold_time_ < kMinHoldTime) hold_time_ = 0ns;
}

}  // namespace listcast::relay
