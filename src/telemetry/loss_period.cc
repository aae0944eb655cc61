#include "telemetry/loss_period.h"

#include <utility>

namespace listcast::telemetry {

void LossPeriodSum::add_period(const LossPeriod& loss) {
  if (latest_.count.lost > 0 && loss.period.start != latest_.period.start) {
    earlier_count_ = get_count() + loss.preceding_count;
    earlier_residual_ = get_residual() + LossCount{loss.preceding_record_count};
  }
  latest_ = loss;
}

void LossPeriodTracker::add_sample(const Period& period, const LossCount& count,
                                   const LossCount& residual) {
  LossCount total = latest_.count;
  total += later_count_;
  if (has_ended_ || total.get_ratio() <= kSporadicLossRatio ||
      period.end - latest_.period.end > kWindowSeconds * 1s) {
    if (count.get_ratio() <= kSporadicLossRatio) {
      later_count_ += count;
      later_record_count_ += residual.sent;
      has_ended_ = true;
      return;
    }
    latest_ = {.period = period,
               .preceding_count = std::exchange(later_count_, {}),
               .preceding_record_count = std::exchange(later_record_count_, 0)};
    has_ended_ = false;
  }
  later_count_ += count;
  later_record_count_ += residual.sent;
  // Repair gives up on a record some time after the last drop.
  latest_.residual.lost += residual.lost;
  if (later_count_.get_ratio() <= kSporadicLossRatio) return;
  latest_.count += std::exchange(later_count_, {});
  latest_.residual.sent += std::exchange(later_record_count_, 0);
  latest_.period.end = std::max(latest_.period.end, period.end);
}

}  // namespace listcast::telemetry
