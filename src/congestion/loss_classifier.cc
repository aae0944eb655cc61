#include "congestion/loss_classifier.h"

#include <algorithm>

namespace listcast::congestion {
namespace {

// Less loss than this is left to repair.
constexpr double kToleratedLossRatio = 0.02;
// A measured loss ratio may be too low by this factor.
constexpr double kLossMargin = 1.5;
// The number of losses that is significant, both to start a test and to end it.
constexpr double kSignificantLossCount = 7;
// The number of samples over which the random loss is averaged.
constexpr double kAveragingSampleCount = 2000;
// More loss than this is never taken for random.
constexpr double kMaxRandomLossRatio = 0.25;

}  // namespace

LossClassifier::Verdict LossClassifier::classify_loss(const Observation& observation) {
  return test_ ? evaluate_test(observation, *test_) : detect_loss_increase(observation);
}

void LossClassifier::reset() {
  excess_loss_ = 0;
  onset_index_ = 0;
  samples_.clear();
  test_.reset();
}

LossClassifier::Verdict LossClassifier::detect_loss_increase(const Observation& observation) {
  for (const Sample& sample : observation.new_samples) {
    consecutive_loss_count_ = sample.is_lost ? consecutive_loss_count_ + 1 : 0;
    // A burst counts by the logarithm of its length, so one outage is not significant.
    const double tolerated_ratio = kToleratedLossRatio + kLossMargin * random_loss_ratio_;
    excess_loss_ += (sample.is_lost - tolerated_ratio) / std::max(consecutive_loss_count_, 1);
    samples_.push_back(sample);
    const bool is_stale =
        excess_loss_ < kSignificantLossCount && samples_.size() >= kAveragingSampleCount;
    if (excess_loss_ <= 0 || is_stale) count_random_loss();
    if (excess_loss_ < kSignificantLossCount / 2) onset_index_ = samples_.size();
  }
  if (excess_loss_ < kSignificantLossCount) return Verdict::kNone;

  // Earlier losses may be random. These samples start with a loss, so any token bucket was empty.
  const Samples lossy = Samples(samples_).subspan(onset_index_);
  const auto first_delivered = std::ranges::find(lossy, false, &Sample::is_lost);
  if (first_delivered == lossy.end() ||
      lossy.back().entry_time - first_delivered->entry_time < 2 * kMeasurementInterval) {
    return Verdict::kNone;
  }
  suspected_capacity_ = compute_delivery_rate(lossy);
  const Test test{observation.time + observation.control_delay, compute_loss_ratio(lossy)};
  reset();
  test_ = test;
  return Verdict::kLowerRate;
}

LossClassifier::Verdict LossClassifier::evaluate_test(const Observation& observation, Test test) {
  for (const Sample& sample : observation.new_samples) {
    if (sample.entry_time >= test.start_time) samples_.push_back(sample);
  }
  const double expected_loss_count =
      samples_.size() * std::min(test.initial_loss_ratio, kMaxRandomLossRatio / 2);
  if (expected_loss_count < 2 * kSignificantLossCount) return Verdict::kNone;
  const double loss_ratio = compute_loss_ratio(samples_);
  if (loss_ratio > kMaxRandomLossRatio) {
    reset();
    return Verdict::kNone;
  }
  const bool is_random = loss_ratio > (test.initial_loss_ratio + random_loss_ratio_) / 2;
  // What is still lost at the lower rate is the link's random loss from now on.
  random_sample_count_ = 0;
  tested_loss_ratio_ = loss_ratio;
  count_random_loss();
  return is_random ? Verdict::kRestoreRate : Verdict::kNone;
}

void LossClassifier::count_random_loss() {
  const double count = samples_.size();
  random_sample_count_ = std::min(random_sample_count_, kAveragingSampleCount) + count;
  random_loss_ratio_ +=
      (compute_loss_ratio(samples_) - random_loss_ratio_) * count / random_sample_count_;
  // Without a test, a policer's loss would creep into the average.
  random_loss_ratio_ =
      std::min(random_loss_ratio_, kToleratedLossRatio / 2 + kLossMargin * tested_loss_ratio_);
  reset();
}

}  // namespace listcast::congestion
