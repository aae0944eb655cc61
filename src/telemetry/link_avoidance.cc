#include "telemetry/link_avoidance.h"

#include "link/congestion_detector.h"

namespace listcast::telemetry {
namespace {

// A detour adds delay and load, so moderate loss must persist first. Severe loss ruins video, and
// needs only to outlast a single burst.
constexpr double kModerateLossRatio = 0.005;
constexpr Duration kModerateLossDuration = 8s;
constexpr double kSevereLossRatio = 0.05;
constexpr Duration kSevereLossDuration = 3s;
constexpr int64_t kRecentSeconds = 2;

constexpr Duration kMinHoldTime = 30s;
constexpr Duration kMaxHoldTime = 16min;
// Loss this long after a release is a new fault, not a relapse.
constexpr Duration kRelapsePeriod = 5min;

// Whether each of the last complete seconds of kSevereLossDuration has loss.
bool is_continuously_lossy(TimePoint now, const LossWindow& outbound) {
  for (Duration age = 1s; age <= kSevereLossDuration; age += 1s) {
    if (!is_significant(outbound.get_bucket(now - age), kModerateLossRatio)) return false;
  }
  return true;
}

}  // namespace

void LinkAvoidance::add_queue_delay(TimePoint now, Duration queue_delay) {
  if (queue_delay > link::kStandingQueueDelay) queue_time_ = now;
}

bool LinkAvoidance::is_persistently_lossy(TimePoint now, const LossWindow& outbound,
                                          const LossWindow& shedding) {
  const LossCount sum = outbound.get_sum(now);
  if (!is_significant(sum, kModerateLossRatio)) {
    lossy_since_.reset();
    return false;
  }
  if (!lossy_since_) lossy_since_ = now;
  // The traffic of a congested link would congest the detour, and return. Such a link has a
  // queue, or stops losing datagrams once the excess is shed. One that drops all large datagrams
  // has no queue, and loses at any rate.
  if (!is_avoided_ && shedding.get_sum(now).lost > sum.lost)
    return now - kSevereLossDuration > queue_time_ && is_continuously_lossy(now, outbound);
  const double recent_ratio = outbound.get_sum(now, kRecentSeconds).get_ratio();
  const Duration duration = now - *lossy_since_;
  return (recent_ratio >= kModerateLossRatio && duration >= kModerateLossDuration) ||
         (recent_ratio >= kSevereLossRatio && duration >= kSevereLossDuration);
}

void LinkAvoidance::update_state(TimePoint now, const LossWindow& outbound,
                                 const LossWindow& shedding) {
  if (is_persistently_lossy(now, outbound, shedding)) {
    if (!is_avoided_) {
      const bool is_relapse = now - release_time_ < kRelapsePeriod;
      hold_time_ =
          is_relapse ? std::clamp(2 * hold_time_, kMinHoldTime, kMaxHoldTime) : kMinHoldTime;
    }
    is_avoided_ = true;
    release_time_ = now + hold_time_;
  } else if (now >= release_time_) {
    is_avoided_ = false;
  }
}

}  // namespace listcast::telemetry
