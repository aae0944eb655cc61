#include "webrtc/report_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/samples.h"

namespace listcast::webrtc {
namespace {

constexpr Duration kMinInterval = 500ms;
constexpr uint64_t kMinPacketCount = 20;
// The thresholds and the increase per second of draft-ietf-rmcat-gcc-02, sections 5.5 and 6.
constexpr double kCongestionLossRatio = 0.1;
constexpr double kCleanLossRatio = 0.02;
constexpr double kIncreaseFactor = 1.08;
// Until then, the reports of a new rate include the queue and the loss of the old one.
constexpr Duration kSettlingDuration = 2s;
constexpr Duration kMinTrialDelay = 10s;
constexpr Duration kMaxTrialDelay = 80s;
// Above a call's usual demand. A link that carries it needs no pacing.
constexpr double kMaxLimitBitsPerSecond = 15e6;

}  // namespace

void ReportEstimator::handle_report(TimePoint now, LossCount loss) {
  loss_.packet_count += loss.packet_count;
  loss_.lost_count += loss.lost_count;
  if (start_time_ > now - kMinInterval || loss_.packet_count == 0) return;
  const TimePoint start_time = std::exchange(start_time_, now);
  const double seconds = to_seconds(now - start_time);
  const double loss_ratio = 1.0 * loss_.lost_count / loss_.packet_count;
  send_rate_ = 8.0 * std::exchange(sent_bytes_, 0) / seconds;
  const bool has_enough_packets = std::exchange(loss_, {}).packet_count >= kMinPacketCount;
  if (loss_ratio > kCongestionLossRatio) {
    if (has_enough_packets && start_time >= decrease_time_ + kSettlingDuration)
      lower_rate(now, congestion::kFillRatio * (1 - loss_ratio) * send_rate_);
  } else if (rate_ && loss_ratio < kCleanLossRatio && now >= decrease_time_ + trial_delay_) {
    *rate_ *= std::pow(kIncreaseFactor, std::min(seconds, to_seconds(kMinTrialDelay)));
    if (*rate_ > kMaxLimitBitsPerSecond) rate_.reset();
  }
}

// A receiver's estimate starts low and stays near the rate that arrives, so only its decrease
// below that rate shows a limit.
void ReportEstimator::handle_receiver_estimate(TimePoint now, double bits_per_second) {
  if (bits_per_second < std::exchange(receiver_estimate_, bits_per_second) &&
      bits_per_second < send_rate_ && now >= decrease_time_ + kSettlingDuration) {
    lower_rate(now, bits_per_second);
  }
}

void ReportEstimator::lower_rate(TimePoint now, double bits_per_second) {
  if (!rate_) {
    trial_delay_ = kMinTrialDelay;
  } else if (now >= decrease_time_ + trial_delay_) {
    trial_delay_ = std::min(2 * trial_delay_, kMaxTrialDelay);
  }
  decrease_time_ = now;
  rate_ = std::max(std::min(bits_per_second, rate_.value_or(bits_per_second)),
                   congestion::kMinBitsPerSecond);
}

}  // namespace listcast::webrtc
