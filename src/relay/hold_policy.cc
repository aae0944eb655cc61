#include "relay/hold_policy.h"

#include <algorithm>
#include <utility>

namespace listcast::relay {
namespace {

// Holding nearly halves the utilization, so it ends only well below where it starts.
constexpr double kStartUtilization = 0.25;
constexpr double kStopUtilization = 0.1;
constexpr double kUtilizationGain = 0.2;
// A thread that hardly sleeps saves nothing by waking less often. Shorter ticks then use the budget
// more exactly (journal/cache-misses.md).
constexpr double kBusyUtilization = 0.75;
constexpr double kStartHostUtilization = 0.5;
constexpr double kHostUtilizationStep = 0.08;
constexpr int kMaxHostTickCount = 3;
constexpr int kTickCount = 4;
constexpr int kBusyTickCount = 6;
constexpr int kLatePercent = 1;
constexpr int kMarginGainDivisor = 8;

}  // namespace

void HoldPolicy::set_utilization(double thread_utilization, double host_utilization) {
  utilization_ += kUtilizationGain * (thread_utilization - utilization_);
  host_utilization_ += kUtilizationGain * (host_utilization - host_utilization_);
  is_holding_ = utilization_ > (is_holding_ ? kStopUtilization : kStartUtilization);
}

void HoldPolicy::start_holding() {
  utilization_ = std::max(utilization_, kBusyUtilization);
  is_holding_ = true;
}

// Many light relays spend most of their host's time on wakeups. On a half busy host they read and
// send once per tick, which grows to the whole budget as the host nears saturation.
Duration HoldPolicy::get_host_tick() const {
  if (host_utilization_ < kStartHostUtilization) return 0ns;
  const auto idle_step_count = static_cast<int>((1 - host_utilization_) / kHostUtilizationStep);
  return max_hold_time_ / std::clamp(idle_step_count, 1, kMaxHostTickCount);
}

Duration HoldPolicy::get_tick() const {
  if (!is_holding_) return get_host_tick();
  return max_hold_time_ / (utilization_ > kBusyUtilization ? kBusyTickCount : kTickCount);
}

TimePoint HoldPolicy::get_gateway_deadline(TimePoint arrival_time, Duration held_time) const {
  return arrival_time + max_hold_time_ - held_time - kGatewayRoundTime -
         (is_holding_ ? margin_ : get_host_tick());
}

// The deadlines of an interval between two rounds are spread evenly over it. Those that lie more
// than the margin before its end are late, and the margin follows their share.
void HoldPolicy::begin_round(TimePoint now) {
  const Duration interval = now - std::min(now, std::exchange(round_time_, now));
  if (!is_holding_) {
    margin_ = max_hold_time_ / kTickCount;
    return;
  }
  // No margin covers a stall, and one above half of the budget would cost more than it gains.
  const Duration late_time = std::clamp(interval - margin_, 0ns, get_tick());
  margin_ = std::clamp(margin_ + (late_time - interval * kLatePercent / 100) / kMarginGainDivisor,
                       0ns, max_hold_time_ / 2);
}

}  // namespace listcast::relay
