#include "client/paths/slow_relay_detector.h"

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
  const bool is_delayed = sample.primary_rtt > sample.backup_rtt + kTiming.answer_margin;
  if (!is_delayed && sample.primary_loss_ratio <= kMaxLossRatio) {
    start_time_ = kNever;
    return Verdict::kNormal;
  }
  if (start_time_ == kNever || sample.backup_datagram_count < start_sample_.backup_datagram_count ||
      (!is_always_delayed_ && (sample.backup_missing_count != start_sample_.backup_missing_count ||
                               sample.primary_loss_ratio <= kMaxLossRatio))) {
    start_time_ = now;
    start_sample_ = sample;
    is_always_delayed_ = true;
  }
  is_always_delayed_ &= is_delayed;
  // The queue behind a keyframe drains sooner.
  if (now - start_time_ < kTiming.convergence_time / 5) return Verdict::kNormal;
  const uint64_t datagram_count =
      sample.backup_datagram_count - start_sample_.backup_datagram_count;
  const bool is_proven =
      is_always_delayed_
          ? datagram_count >= kMinDatagramCount &&
                now - start_time_ >= kTiming.convergence_time * 2 / 5
          : sample.backup_missing_count == start_sample_.backup_missing_count &&
                std::pow(1 - sample.primary_loss_ratio, datagram_count) < kFalseVerdictProbability;
  return is_proven ? Verdict::kSlow : Verdict::kUndecided;
}

}  // namespace listcast::client
