#include "telemetry/interface_send_loss.h"

#include <cmath>

namespace listcast::telemetry {
namespace {

// After this many samples with drops, the node has the kernel confirm its sends.
constexpr int kConfirmedDropSampleCount = 5;

// Whether a link that has had `link_loss` may have lost `sample` too: up to four standard
// deviations above the mean of a Poisson distribution.
bool is_usual_loss(const LossCount& link_loss, const LossCount& sample) {
  const double mean_count = link_loss.get_ratio() * static_cast<double>(sample.sent);
  return is_significant(link_loss, kHopLossRatio) &&
         static_cast<double>(sample.lost) <= mean_count + 4 * std::sqrt(mean_count);
}

}  // namespace

void InterfaceSendLoss::add_sample(TimePoint now, const LossCount& gaps, bool has_drops,
                                   const LossWindow& link_loss) {
  consecutive_drop_sample_count_ = has_drops ? consecutive_drop_sample_count_ + 1 : 0;
  if (gaps.lost == 0) return;
  if (gap_period_.end < now - kWindowSeconds * 1s) {
    gap_period_.start = now;
    decision_time_ = now + kComparisonDuration;
  }
  gap_period_.end = now;
  if (consecutive_drop_sample_count_ >= kConfirmedDropSampleCount) decision_time_ = now;
  if (!is_usual_loss(link_loss.get_sum(now), gaps)) unusual_gaps_.add(now, gaps.sent, gaps.lost);
}

uint64_t InterfaceSendLoss::count_own_loss(TimePoint now, const LossWindow& link_loss) const {
  if (gap_period_.end < now - kWindowSeconds * 1s || now < decision_time_) return 0;
  const LossCount gaps = unusual_gaps_.get_sum(now);
  const int64_t second_count = std::min(kWindowSeconds, (now - gap_period_.start) / 1s);
  return is_usual_loss(link_loss.get_sum(now, second_count), gaps) ? 0 : gaps.lost;
}

}  // namespace listcast::telemetry
