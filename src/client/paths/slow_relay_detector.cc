#include "client/paths/slow_relay_detector.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "client/common/timing_profile.h"

namespace listcast::client {
namespace {

// Repair hides a lower loss.
constexpr double kMaxLossRatio = 0.1;
// The accepted probability that the backup loses nothing by chance, although its path is as lossy.
constexpr double kFalseVerdictProbability = 1e-4;

struct LossCount {
  double datagram_count = 0;
  double missing_count = 0;
};

// Negative after a new epoch.
LossCount count_loss(const SlowRelayDetector::Measurement& start,
                     const SlowRelayDetector::Measurement& end, size_t direction) {
  const auto get_increase = [&](uint64_t link::DirectionCounters::*counter) {
    return static_cast<double>(end.counters[direction].*counter) -
           static_cast<double>(start.counters[direction].*counter);
  };
  const double count = get_increase(&link::DirectionCounters::expected_count);
  return {count, count - get_increase(&link::DirectionCounters::received_count)};
}

}  // namespace

SlowRelayDetector::Verdict SlowRelayDetector::add_sample(TimePoint now, const Sample& sample) {
  return std::max(compare_backlog(now, sample), compare_delay_and_loss(now, sample));
}

SlowRelayDetector::Verdict SlowRelayDetector::compare_backlog(TimePoint now, const Sample& sample) {
  const bool is_worse = sample.primary.is_backlogged && !sample.backup.is_backlogged;
  backlog_start_time_ = is_worse ? std::min(backlog_start_time_, now) : kNever;
  // A relay reports a single stall for half a second.
  if (now - backlog_start_time_ < kTiming.convergence_time / 2) return Verdict::kNormal;
  return now - backlog_start_time_ > kTiming.convergence_time * 3 / 4 ? Verdict::kSlow
                                                                      : Verdict::kUndecided;
}

SlowRelayDetector::Verdict SlowRelayDetector::compare_delay_and_loss(TimePoint now,
                                                                     const Sample& sample) {
  const bool is_delayed =
      sample.primary.response_time > sample.backup.response_time + kTiming.answer_margin;
  const bool is_lossy = sample.recent_loss_ratio > kMaxLossRatio;
  if (!is_delayed && !is_lossy) {
    start_time_ = kNever;
    return Verdict::kNormal;
  }
  bool has_new_epoch = false;
  bool is_backup_lossless = true;
  double backup_count = std::numeric_limits<double>::max();
  double loss_ratio = 0;
  for (const size_t direction : {0, 1}) {
    const LossCount primary = count_loss(start_sample_.primary, sample.primary, direction);
    const LossCount backup = count_loss(start_sample_.backup, sample.backup, direction);
    has_new_epoch |= std::min(primary.datagram_count, backup.datagram_count) < 0;
    is_backup_lossless &= backup.missing_count == 0;
    backup_count = std::min(backup_count, backup.datagram_count);
    loss_ratio =
        std::max(loss_ratio, primary.missing_count / std::max(primary.datagram_count, 1.0));
  }
  is_always_delayed_ &= is_delayed;
  if (start_time_ == kNever || has_new_epoch ||
      !(is_always_delayed_ || (is_lossy && is_backup_lossless))) {
    start_time_ = now;
    start_sample_ = sample;
    is_always_delayed_ = is_delayed;
    backup_measurement_time_ = kNever;
  } else if (backup_count >= 3) {
    // After three exchanges the backup's delay is current, and no single answer decides.
    backup_measurement_time_ = std::min(backup_measurement_time_, now);
  }
  // The queue behind a keyframe drains sooner.
  constexpr Duration kTransientDuration = kTiming.convergence_time / 5;
  if (now - start_time_ < kTransientDuration) return Verdict::kNormal;
  // A shared queue that drains delivers both paths' datagrams at once, and the primary's next
  // feedback shows that.
  if (now - start_time_ < 2 * kTransientDuration ||
      now - kTiming.answer_margin < backup_measurement_time_)
    return Verdict::kUndecided;
  if (is_always_delayed_) return Verdict::kSlow;
  if (loss_ratio < kMaxLossRatio) start_time_ = kNever;
  // The burst that one keyframe loses in a shallow queue has been diluted by then.
  return now - start_time_ > 4 * kTransientDuration &&
                 std::pow(1 - loss_ratio, backup_count) < kFalseVerdictProbability
             ? Verdict::kSlow
             : Verdict::kUndecided;
}

}  // namespace listcast::client
