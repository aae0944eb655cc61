#include "relay/overload_controller.h"

#include <algorithm>
#include <numeric>

namespace listcast::relay {
namespace {

// As in CoDel, only a delay that stays above the target for a whole period counts. A CPU quota
// stops the process periodically however much it sheds.
constexpr Duration kTargetDelay = 25ms;
// Outlasts simultaneous keyframes of all senders. Shedding those would only cause more of them.
constexpr Duration kPeriod = 400ms;
constexpr Duration kFullQueuePeriod = kPeriod / 4;
constexpr double kTargetUtilization = 0.95;
// Readmission starts only below this, because each change of the cutoff costs keyframes.
constexpr double kReadmissionUtilization = 0.88;
// Shedding leaves room to empty the queue within this time.
constexpr Duration kDrainTime = 2s;

}  // namespace

void OverloadController::set_queue_state(TimePoint now, Duration delay, bool is_full) {
  if (!is_shedding() && delay < kTargetDelay && !is_full) {
    period_start_ = kNever;
    return;
  }
  if (period_start_ == kNever) begin_period(now, delay);
  min_delay_ = std::min(min_delay_, delay);
  max_delay_ = std::max(max_delay_, delay);
  if (now < period_start_ + (is_full ? kFullQueuePeriod : kPeriod)) return;

  const double work_rate = (compute_work(cutoff_rank_) + 1) / to_seconds(now - period_start_);
  if (!is_full && min_delay_ < kTargetDelay) {
    // Batches shrink with the load, so the utilization alone understates the room.
    const double utilization =
        std::min(utilization_sum_ / std::max(utilization_count_, 1), work_rate / capacity_);
    if (utilization < kReadmissionUtilization) {
      cutoff_rank_ = compute_cutoff_rank(kTargetUtilization / std::max(utilization, 1e-3));
    }
  } else if (is_full ||
             delay > max_delay_ / 2) {  // A queue that has halved is the rest of a burst.
    capacity_ = work_rate;
    const double utilization = kTargetUtilization - to_seconds(delay) / to_seconds(kDrainTime);
    cutoff_rank_ = std::min(cutoff_rank_,
                            compute_cutoff_rank(utilization * compute_service_ratio(now, delay)));
  }
  demand_ratio_ = (compute_work(kRankCount) + 1) / (compute_work(cutoff_rank_) + 1);
  begin_period(now, delay);
}

bool OverloadController::is_behind() const {
  return is_shedding() || (is_overloaded() && min_delay_ >= kTargetDelay);
}

bool OverloadController::suspends_repair(TimePoint now) const {
  return now - kPeriod / 2 >= period_start_ && min_delay_ >= kTargetDelay;
}

size_t OverloadController::compute_rank(const wire::MediaHeader& header) {
  const uint64_t hash =
      (to_integer(header.call) + to_integer(header.sender)) * 0x9e3779b97f4a7c15ULL;
  return header.weight * kRanksPerWeight + ((hash >> 32) * kRanksPerWeight >> 32);
}

bool OverloadController::count_packets(const wire::MediaHeader& header, size_t packet_count,
                                       size_t copy_count) {
  protected_work_ += packet_count;
  if (!header.is_sheddable()) {
    protected_work_ += packet_count * copy_count;
    admitted_copy_count_ += packet_count * copy_count;
    return true;
  }
  const size_t rank = compute_rank(header);
  offered_work_[rank] += packet_count * copy_count;
  if (rank >= cutoff_rank_) return false;
  admitted_copy_count_ += packet_count * copy_count;
  return true;
}

bool OverloadController::admit_drop_notice(size_t copy_count) {
  if (!is_overloaded()) return true;
  if (notice_copy_count_ > admitted_copy_count_ / 2) return false;
  notice_copy_count_ += copy_count;
  return true;
}

double OverloadController::compute_work(size_t cutoff_rank) const {
  return static_cast<double>(
      std::accumulate(offered_work_.begin(), offered_work_.begin() + cutoff_rank, protected_work_));
}

// The packets that left the queue in this period had arrived over a time that is shorter by the
// growth of the delay.
double OverloadController::compute_service_ratio(TimePoint now, Duration delay) const {
  const double work = compute_work(cutoff_rank_) + 1;
  return work / (work + static_cast<double>(overflow_work_)) *
         std::max(0.0, 1 - to_seconds(delay - initial_delay_) / to_seconds(now - period_start_));
}

size_t OverloadController::compute_cutoff_rank(double work_ratio) const {
  double budget = work_ratio * compute_work(cutoff_rank_) - compute_work(0);
  size_t rank = 0;
  for (; rank < kRankCount && offered_work_[rank] <= budget; ++rank) budget -= offered_work_[rank];
  return rank;
}

void OverloadController::begin_period(TimePoint now, Duration delay) {
  period_start_ = now;
  initial_delay_ = min_delay_ = max_delay_ = delay;
  utilization_sum_ = 0;
  utilization_count_ = 0;
  admitted_copy_count_ = notice_copy_count_ = overflow_work_ = protected_work_ = 0;
  offered_work_.fill(0);
}

}  // namespace listcast::relay
