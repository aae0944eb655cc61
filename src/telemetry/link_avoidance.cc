#include "telemetry/link_avoidance.h"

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

}  // namespace

bool LinkAvoidance::is_persistently_lossy(TimePoint now, const LossWindow& outbound) {
  if (!is_significant(outbound.get_sum(now), kModerateLossRatio)) {
    lossy_since_.reset();
    return false;
  }
  if (!lossy_since_) lossy_since_ = now;
  const double recent_ratio = outbound.get_sum(now, kRecentSeconds).get_ratio();
  const Duration duration = now - *lossy_since_;
  return (recent_ratio >= kModerateLossRatio && duration >= kModerateLossDuration) ||
         (recent_ratio >= kSevereLossRatio && duration >= kSevereLossDuration);
}

void LinkAvoidance::update_state(TimePoint now, const LossWindow& outbound) {
  if (is_persistently_lossy(now, outbound)) {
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
