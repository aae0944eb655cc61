#include "link/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "link/congestion_detector.h"
#include "link/timing.h"

namespace listcast::link {
namespace {

// Fewer datagrams in an interval show no rate, and cause no queue.
constexpr uint64_t kMinDatagramCount = 16;
// Of a rising limit to the delivered rate. At 1.33 video returns too slowly after a congestion.
constexpr double kMaxUntestedRatio = 1.5;
// The limit ends this long after the last congestion. In full use it has then risen about 20-fold.
constexpr Duration kRecoveryDuration = 1500ms;

}  // namespace

bool CapacityEstimator::add_sample(const Sample& sample) {
  min_delay_ = std::min(min_delay_, sample.one_way_delay);
  const Duration duration = interval_start_ ? sample.time - interval_start_->time : Duration::max();
  const bool has_enough_datagrams =
      interval_start_ && sample.counters.expected_count >=
                             interval_start_->counters.expected_count + kMinDatagramCount;
  if (duration < (has_enough_datagrams ? kActiveSilenceTimeout / 2 : kRetryInterval)) return false;
  const std::optional<Sample> start = std::exchange(interval_start_, sample);
  const Duration min_delay = std::exchange(min_delay_, Duration::max());
  if (!start || sample.counters.expected_count == start->counters.expected_count) return false;

  // The base rises faster than two clocks drift apart.
  base_delay_ = std::min(base_delay_.value_or(min_delay) + duration / 1000, min_delay);
  const auto get_increase = [&](uint64_t DirectionCounters::*counter) {
    return static_cast<double>(sample.counters.*counter - start->counters.*counter);
  };
  const double datagram_count = get_increase(&DirectionCounters::expected_count);
  const Interval interval{
      sample.time, 8 * get_increase(&DirectionCounters::received_bytes) / to_seconds(duration),
      datagram_count,
      std::max(0.0, 1 - get_increase(&DirectionCounters::received_count) / datagram_count),
      min_delay - *base_delay_};
  if (start->time >= period_.effective_time) {
    period_.datagram_count += datagram_count;
    period_.lost_count += datagram_count * interval.loss_ratio;
  }
  if (has_enough_datagrams && duration < 2 * kActiveSilenceTimeout && is_congested(interval)) {
    lower_limit(interval, sample.rtt);
  } else {
    raise_limit(interval, duration);
  }
  return true;
}

bool CapacityEstimator::is_congested(const Interval& interval) const {
  const double tolerated_count = interval.datagram_count * (base_loss_ratio_ + kToleratedLossRatio);
  return interval.queue_delay > kStandingQueueDelay ||
         interval.datagram_count * interval.loss_ratio >
             tolerated_count + 3 * std::sqrt(tolerated_count + 1);
}

void CapacityEstimator::lower_limit(const Interval& interval, Duration rtt) {
  // One burst of random loss can fill several intervals of a thin link.
  lost_count_ += interval.datagram_count * interval.loss_ratio;
  if (bits_per_second_ == 0 && interval.queue_delay <= kStandingQueueDelay &&
      lost_count_ < 4 * kMinDatagramCount) {
    return;
  }
  const bool is_first_interval = !episode_;
  if (is_first_interval ||
      interval.queue_delay < episode_->peak_queue_delay - kStandingQueueDelay / 2 ||
      interval.loss_ratio < episode_->initial_loss_ratio / 2 - kToleratedLossRatio) {
    episode_ = {interval.end_time, interval.queue_delay, interval.loss_ratio,
                interval.delivered_bits_per_second};
  }
  // One interval may be a burst of random loss, or a host that was late.
  if (is_first_interval && bits_per_second_ == 0) return;
  // Without a limit, this sender's own queue grows or overflows. A constant delay is a longer
  // route.
  const bool is_constant_delay =
      bits_per_second_ == 0 && interval.loss_ratio == 0 &&
      interval.queue_delay < episode_->peak_queue_delay + kTimerGranularity;
  episode_->peak_queue_delay = std::max(episode_->peak_queue_delay, interval.queue_delay);
  if (interval.end_time > episode_->start_time + rtt + 3 * kActiveSilenceTimeout) {
    base_delay_ = base_delay_.value_or(0ns) + interval.queue_delay;
    base_loss_ratio_ = interval.loss_ratio;
    bits_per_second_ = 0;
    return episode_.reset();
  }
  if (is_constant_delay) return;
  episode_->delivered_bits_per_second +=
      (interval.delivered_bits_per_second - episode_->delivered_bits_per_second) /
      (interval.loss_ratio > kToleratedLossRatio ? 1 : 4);
  // The queue drains within a second, and a policer's bucket refills.
  const double unused_share =
      std::clamp(to_seconds(interval.queue_delay), 4 * kToleratedLossRatio, 0.25);
  const double limit = episode_->delivered_bits_per_second / (1 - std::min(base_loss_ratio_, 0.5)) *
                       (1 - unused_share);
  if (bits_per_second_ == 0) period_ = {interval.end_time + rtt, limit};
  bits_per_second_ = limit;
  // A policer stops dropping at the first limit. Random loss would lower it without end. If the
  // capacity has fallen again, the period's mean loss is low, and the next intervals show the
  // excess.
  if (interval.queue_delay <= kStandingQueueDelay && period_.datagram_count > 0 &&
      limit < (1 - 2 * unused_share) * period_.initial_bits_per_second) {
    base_loss_ratio_ = period_.lost_count / period_.datagram_count;
    bits_per_second_ = lost_count_ = 0;
    episode_.reset();
  }
  congestion_time_ = interval.end_time;
  has_queue_ = interval.queue_delay > kStandingQueueDelay;
}

// The logarithm of the limit grows with the fourth power of the time, so that it stays near the
// capacity at first.
void CapacityEstimator::raise_limit(const Interval& interval, Duration duration) {
  episode_.reset();
  lost_count_ = 0;
  base_loss_ratio_ += std::min(interval.loss_ratio - base_loss_ratio_, base_loss_ratio_) / 16;
  const double recovery_share =
      to_seconds(interval.end_time - congestion_time_) / to_seconds(kRecoveryDuration);
  const double raised_limit =
      bits_per_second_ * std::exp(8 * std::pow(recovery_share, 3) * to_seconds(duration));
  // A limit far above the load is untested, and the next burst would fill the queue.
  const double tested_limit =
      std::max(bits_per_second_, kMaxUntestedRatio * interval.delivered_bits_per_second);
  bits_per_second_ = has_queue_ ? std::min(raised_limit, tested_limit) : raised_limit;
  if (recovery_share >= 1) bits_per_second_ = 0;
}

}  // namespace listcast::link
