#include "client/paths/slow_relay_detector.h"

#include <algorithm>
#include <cmath>

#include "client/common/timing_profile.h"

namespace listcast::client {
namespace {

// Repair hides a lower loss.
constexpr double kMaxLossRatio = 0.1;
// The accepted probability that the backup loses nothing by chance, although its path is as lossy.
constexpr double kFalseVerdictProbability = 1e-4;
// Three exchanges, so that the backup's delay is current and no single answer decides.
constexpr uint64_t kMinDatagramCount = 6;

}  // namespace

SlowRelayDetector::Verdict SlowRelayDetector::add_sample(TimePoint now, const Sample& sample) {
  return std::max(compare_backlog(now, sample), compare_delay_and_loss(now, sample));
}

SlowRelayDetector::Verdict SlowRelayDetector::compare_backlog(TimePoint now, const Sample& sample) {
  const bool is_worse = sample.primary.is_backlogged && !sample.backup.is_backlogged;
  backlog_start_time_ = is_worse ? std::min(backlog_start_time_, now) : kNever;
  // A relay reports a single stall for half a second.
  if (now - backlog_start_time_ < kTiming.convergence_time / 2) return Verdict::kNormal;
  // The detour through a distant backup would add more delay than it avoids.
  const bool is_backup_near =
      sample.backup.response_time < sample.primary.response_time + kTiming.answer_margin / 2;
  return is_backup_near && now - backlog_start_time_ > kTiming.convergence_time * 3 / 4
             ? Verdict::kSlow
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
  const bool has_new_epoch = sample.primary.datagram_count < start_sample_.primary.datagram_count ||
                             sample.backup.datagram_count < start_sample_.backup.datagram_count;
  const bool is_backup_lossless = sample.backup.missing_count == start_sample_.backup.missing_count;
  is_always_delayed_ &= is_delayed;
  if (start_time_ == kNever || has_new_epoch ||
      !(is_always_delayed_ || (is_lossy && is_backup_lossless))) {
    start_time_ = now;
    start_sample_ = sample;
    is_always_delayed_ = is_delayed;
  }
  // The queue behind a keyframe drains sooner.
  constexpr Duration kTransientDuration = kTiming.convergence_time / 5;
  if (now - start_time_ < kTransientDuration) return Verdict::kNormal;
  const uint64_t backup_count = sample.backup.datagram_count - start_sample_.backup.datagram_count;
  if (now - start_time_ < 2 * kTransientDuration || backup_count < kMinDatagramCount)
    return Verdict::kUndecided;
  if (is_always_delayed_) return Verdict::kSlow;
  const double loss_ratio =
      (static_cast<double>(sample.primary.missing_count) - start_sample_.primary.missing_count) /
      (sample.primary.datagram_count - start_sample_.primary.datagram_count + 1);
  // The ratio covers both directions, of which only one may be lossy.
  if (loss_ratio < kMaxLossRatio / 2) start_time_ = kNever;
  return start_time_ != kNever && std::pow(1 - loss_ratio, backup_count) < kFalseVerdictProbability
             ? Verdict::kSlow
             : Verdict::kUndecided;
}

}  // namespace listcast::client
