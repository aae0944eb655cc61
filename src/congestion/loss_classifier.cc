#include "congestion/loss_classifier.h"

#include <algorithm>
#include <cmath>
#include <utility>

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
// Thin traffic could keep a test open, and no probe runs meanwhile. One with loss gets twice this.
constexpr Duration kTestTimeout = 2s;

// The few losses of a slower flow often look like a policer's by chance, and a test at its mean
// rate stops its video for seconds. Its test therefore needs a second finding.
constexpr double kMaxThinFlowBitsPerSecond = 500e3;

// In standard errors.
constexpr double kSignificantScore = 2.5;

struct LossCorrelation {
  double burst_count = 0;
  // How much further ahead of the mean rate the flow was when a loss burst began than otherwise.
  double score = 0;
};

LossCorrelation correlate_loss_with_load(Samples samples, double bits_per_second) {
  double backlog = 0, sum = 0, square_sum = 0, count = 0, burst_sum = 0, burst_count = 0;
  for (size_t index = 1; index < samples.size(); ++index) {
    const Sample &sample = samples[index], &previous = samples[index - 1];
    const double gap_seconds = to_seconds(sample.entry_time - previous.entry_time);
    // The decay removes the drift of an imprecise rate.
    backlog = backlog * std::exp(-gap_seconds / to_seconds(kMeasurementInterval)) -
              gap_seconds * bits_per_second / 8;
    if (sample.is_lost && previous.is_lost) continue;
    const double load = backlog + sample.size;
    sum += load;
    square_sum += load * load;
    ++count;
    if (sample.is_lost) {
      burst_sum += load;
      ++burst_count;
    } else {
      backlog = load;
    }
  }
  if (burst_count == 0) return {};
  const double mean = sum / count;
  const double variance = std::max(square_sum / count - mean * mean, 1.0);
  return {burst_count, (burst_sum / burst_count - mean) / std::sqrt(variance / burst_count)};
}

}  // namespace

LossClassifier::Verdict LossClassifier::classify_loss(const Observation& observation) {
  return test_ ? evaluate_test(observation, *test_) : detect_loss_increase(observation);
}

bool LossClassifier::detect_end_of_heavy_loss(Samples history) {
  if (!has_heavy_random_loss_ ||
      compute_loss_ratio(get_recent_samples(history, 2 * kMeasurementInterval)) > 0)
    return false;
  has_heavy_random_loss_ = false;
  reset();
  return true;
}

void LossClassifier::reset() {
  excess_loss_ = 0;
  onset_index_ = 0;
  samples_.clear();
  test_.reset();
}

LossClassifier::Verdict LossClassifier::detect_loss_increase(const Observation& observation) {
  for (const Sample& sample : observation.new_samples) {
    // A full link keeps delivering. What an outage has lost says nothing about its rate.
    if (!sample.is_lost && sample.entry_time - std::exchange(delivery_time_, sample.entry_time) >
                               kMeasurementInterval) {
      reset();
    }
    consecutive_loss_count_ = sample.is_lost ? consecutive_loss_count_ + 1 : 0;
    // A burst counts by the logarithm of its length, so one alone is not significant.
    const double tolerated_ratio =
        std::min(kToleratedLossRatio + kLossMargin * random_loss_ratio_, kMaxRandomLossRatio);
    excess_loss_ += (sample.is_lost - tolerated_ratio) / std::max(consecutive_loss_count_, 1);
    samples_.push_back(sample);
    const bool is_stale =
        excess_loss_ < kSignificantLossCount && samples_.size() >= kAveragingSampleCount;
    if (excess_loss_ <= 0 || is_stale) count_random_loss();
    if (excess_loss_ < kSignificantLossCount / 2) onset_index_ = samples_.size();
  }
  // Loss that has ended needs no test.
  if (excess_loss_ < kSignificantLossCount || compute_loss_ratio(observation.new_samples) == 0) {
    return Verdict::kNone;
  }

  // Earlier losses may be random. These samples start with a loss, so any token bucket was empty.
  const Samples lossy = Samples(samples_).subspan(onset_index_);
  const auto first_delivered = std::ranges::find(lossy, false, &Sample::is_lost);
  if (first_delivered == lossy.end() ||
      lossy.back().entry_time - first_delivered->entry_time < 2 * kMeasurementInterval) {
    return Verdict::kNone;
  }
  suspected_capacity_ = compute_delivery_rate(lossy);
  // A fair queue drops from the longest path, not when the sum of several paths is ahead.
  const bool is_at_limit = observation.sent_bits_per_second >
                           (1 - kMaxRandomLossRatio / 2) * observation.allowed_bits_per_second;
  if ((observation.has_single_path || !is_at_limit) &&
      compute_loss_ratio(lossy) <= kMaxRandomLossRatio) {
    const LossCorrelation correlation = correlate_loss_with_load(lossy, suspected_capacity_);
    if (correlation.score < kSignificantScore) {
      if (correlation.burst_count >= 4 * kSignificantLossCount) accept_as_random();
      return Verdict::kNone;
    }
  }
  if (compute_send_rate(lossy) < kMaxThinFlowBitsPerSecond &&
      std::ranges::count(lossy, true, &Sample::is_lost) < 4 * kSignificantLossCount &&
      observation.allowed_bits_per_second > 2 * suspected_capacity_ &&
      std::exchange(suspicion_time_, observation.time) < observation.time - kRateMemory) {
    reset();
    return Verdict::kNone;
  }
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
  if (expected_loss_count < 2 * kSignificantLossCount) {
    if (observation.time >
        test.start_time + kTestTimeout * (compute_loss_ratio(samples_) == 0 ? 1 : 2))
      reset();
    return Verdict::kNone;
  }
  const double loss_ratio = compute_loss_ratio(samples_);
  const bool is_random = loss_ratio > (test.initial_loss_ratio + random_loss_ratio_) / 2;
  has_heavy_random_loss_ |= is_random && loss_ratio > kMaxRandomLossRatio;
  // Heavy loss that has fallen with the rate may fall further, so it needs a test of its own.
  if (loss_ratio >
      (is_random ? kMaxRandomLossRatio : random_loss_ratio_ + kMaxRandomLossRatio / 4)) {
    reset();
    return Verdict::kNone;
  }
  // What is still lost at the lower rate is the link's random loss from now on.
  accept_as_random();
  return is_random ? Verdict::kRestoreRate : Verdict::kNone;
}

void LossClassifier::accept_as_random() {
  random_sample_count_ = 0;
  suspicion_time_ = TimePoint::min();
  tested_loss_ratio_ = compute_loss_ratio(samples_);
  count_random_loss();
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
