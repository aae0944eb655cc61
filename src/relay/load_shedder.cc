#include "relay/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::relay {
namespace {

constexpr Duration kWindow = 25ms;
// A longer gap between two batches is idle time or a pause, about which the delay says nothing.
constexpr Duration kMaxWindow = 100ms;
constexpr Duration kTargetDelay = 25ms;
// As in CoDel, only a delay that stands above the target counts. A CPU quota stops the process once
// per period however much it sheds.
constexpr Duration kStandingDuration = 100ms;
// When media starts or a neighbor fails, every sender emits a keyframe at once, which takes up to
// about 250 ms to forward. Shedding then would only cause more keyframe requests.
constexpr Duration kBurstDelay = 50ms;
constexpr Duration kBurstAllowance = 400ms;
// The whole allowance returns after 0.8 s without shedding.
constexpr int kAllowanceRefillDivisor = 2;
// The excess delay at which the proportional term alone sheds all video.
constexpr Duration kProportionalRange = 150ms;
// Per second and unit of log(delay / target). At the limit of that error, the integral term takes
// 0.7 s from all video to none.
constexpr double kIntegralGain = 0.7;
constexpr double kMaxLogError = 2;
// Above this a buffer is about to drop packets of every track.
constexpr double kCriticalBufferFill = 0.5;
// Only a severe overload fills a buffer, so the controller then starts from here.
constexpr double kCriticalIntegralTerm = 0.4;
// Twice the capacity sheds less than this. Moving those calls would only overload the next relay.
constexpr double kSaturatedFraction = 0.85;
constexpr Duration kSaturationDelay = 300ms;
constexpr Duration kSaturationHoldTime = 5s;
// Invalid datagrams do not follow the calls to another relay.
constexpr uint64_t kFloodDatagramsPerWindow = 250;

}  // namespace

void LoadShedder::set_backlog(TimePoint now, const Backlog& backlog) {
  is_stale_ = backlog.is_stale;
  is_starved_ = backlog.is_starved;
  if (backlog.age < kTargetDelay) below_target_time_ = now;
  const bool is_standing = now > below_target_time_ + kStandingDuration;
  min_window_age_ =
      std::min(min_window_age_, is_standing ? backlog.age : std::min(backlog.age, kTargetDelay));
  if (now >= window_start_ + kWindow) {
    update_controller(std::exchange(min_window_age_, Duration::max()),
                      std::min(now - std::exchange(window_start_, now), kMaxWindow));
    const uint64_t invalid_count =
        backlog.invalid_datagram_count -
        std::exchange(invalid_datagram_count_, backlog.invalid_datagram_count);
    is_flooded_ = invalid_count > kFloodDatagramsPerWindow;
  }
  if (backlog.buffer_fill > kCriticalBufferFill) {
    used_burst_allowance_ = kBurstAllowance;
    integral_term_ = std::max(integral_term_, kCriticalIntegralTerm);
    shed_fraction_ = 1;
  }
  saturation_start_ = shed_fraction_ >= kSaturatedFraction
                          ? std::min(saturation_start_, now + kSaturationDelay)
                          : kNever;
  if (now >= saturation_start_ || (is_flooded_ && (shed_fraction_ > 0 || is_starved_))) {
    saturation_end_ = now + kSaturationHoldTime;
  }
}

void LoadShedder::update_controller(Duration delay, Duration elapsed) {
  if (delay > kBurstDelay) {
    used_burst_allowance_ = std::min(used_burst_allowance_ + elapsed, kBurstAllowance);
  } else if (shed_fraction_ <= 0 && integral_term_ == 0) {
    used_burst_allowance_ -= std::min(used_burst_allowance_, elapsed / kAllowanceRefillDivisor);
  }
  if (used_burst_allowance_ < kBurstAllowance) return;
  const double log_error = std::clamp(std::log(to_seconds(delay + 1ns) / to_seconds(kTargetDelay)),
                                      -kMaxLogError, kMaxLogError);
  integral_term_ =
      std::clamp(integral_term_ + kIntegralGain * log_error * to_seconds(elapsed), 0.0, 1.0);
  shed_fraction_ =
      integral_term_ + to_seconds(delay - kTargetDelay) / to_seconds(kProportionalRange);
}

}  // namespace listcast::relay
