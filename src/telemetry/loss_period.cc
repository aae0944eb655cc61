#include "telemetry/loss_period.h"

#include <utility>

namespace listcast::telemetry {

void LossPeriodTracker::add_sample(TimePoint time, const LossCount& count,
                                   const LossCount& residual) {
  LossCount total = latest_.count;
  total += later_count_;
  if (total.get_ratio() <= kSporadicLossRatio || time - latest_.period.end > kWindowSeconds * 1s) {
    if (count.get_ratio() <= kSporadicLossRatio) return;
    *this = {};
    latest_.period.start = time - kSampleInterval;
  }
  later_count_ += count;
  later_record_count_ += residual.sent;
  // Repair gives up on a record some time after the last drop.
  latest_.residual.lost += residual.lost;
  if (later_count_.get_ratio() <= kSporadicLossRatio) return;
  latest_.count += std::exchange(later_count_, {});
  latest_.residual.sent += std::exchange(later_record_count_, 0);
  latest_.period.end = time;
}

}  // namespace listcast::telemetry
