#include "client/send/rate_meter.h"

#include <algorithm>
#include <cmath>

namespace listcast::client {
namespace {

constexpr Duration kMinInterval = 400ms;
// Spans several keyframe intervals.
constexpr Duration kAveragingTime = 12s;
// A keyframe inflates one interval. An encoder that changed its rate shifts several in a row.
constexpr double kOutlierRatio = 1.35;
constexpr int kRateChangeOutlierCount = 3;
constexpr double kAnnouncementThreshold = 0.06;

}  // namespace

void RateMeter::close_interval(TimePoint now, double target_rate) {
  const Duration interval = now - interval_start_;
  if (interval < kMinInterval || (interval_size_ == 0 && total_duration_ == 0ns)) return;

  const double rate = interval_size_ * 8 / to_seconds(interval);
  const double average = get_bits_per_second();
  // A source with large keyframes is always far below its average between them.
  const bool has_delta_rate_fallen =
      interval_delta_size_ / to_seconds(interval) <= to_rate(total_delta_size_) / kOutlierRatio;
  if (rate > average * kOutlierRatio && average > 0) {
    outlier_count_ = std::max(outlier_count_, 0) + 1;
  } else if (rate < average / kOutlierRatio && has_delta_rate_fallen) {
    outlier_count_ = std::min(outlier_count_, 0) - 1;
  } else {
    outlier_count_ = 0;
  }
  // A constant source is about a tenth below its mean between keyframes.
  const bool contradicts = follows_target_ ? rate > target_rate * kOutlierRatio
                                           : rate <= target_rate && target_rate < average &&
                                                 rate * (1 + kOutlierRatio) / 2 < average;
  contradiction_count_ = contradicts ? contradiction_count_ + 1 : 0;
  if (contradiction_count_ == kRateChangeOutlierCount - (follows_target_ ? 0 : 1)) {
    follows_target_ = !follows_target_;
    contradiction_count_ = 0;
  }
  // The first interval always holds a keyframe, and would overstate a young track's rate for
  // seconds.
  const bool restarts =
      ++closed_interval_count_ == 2 || std::abs(outlier_count_) >= kRateChangeOutlierCount;
  const double weight = restarts ? 0 : std::exp(-to_seconds(interval) / to_seconds(kAveragingTime));
  total_size_ = total_size_ * weight + interval_size_;
  total_delta_size_ = total_delta_size_ * weight + interval_delta_size_;
  total_packet_count_ = total_packet_count_ * weight + interval_packet_count_;
  total_duration_ = from_seconds(to_seconds(total_duration_) * weight) + interval;
  restart_interval(now);

  const double kbps = std::max(1.0, get_bits_per_second() / 1000);
  if (std::abs(kbps - announced_kbps_) > std::max(announced_kbps_ * kAnnouncementThreshold, 10.0) ||
      announced_kbps_ == 0) {
    announced_kbps_ = std::lround(kbps);
  }
}

}  // namespace listcast::client
