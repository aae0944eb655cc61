#include "experiments/congestion/gcc_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::congestion {
namespace {

constexpr Duration kBurstTime = 5ms;
constexpr size_t kTrendGroupCount = 20;
constexpr double kSmoothingFactor = 0.9;
constexpr double kTrendGainMs = 240;
constexpr Duration kMinOveruseDuration = 10ms;
// K_u and K_d of the draft, per millisecond.
constexpr double kThresholdIncreaseGain = 0.01;
constexpr double kThresholdDecreaseGain = 0.00018;
constexpr double kDecreaseFactor = 0.85;
constexpr double kIncreaseFactorPerSecond = 1.08;

}  // namespace

double GccController::update_rate(const Observation& observation, double bits_per_second) {
  for (const Sample& sample : observation.new_samples) {
    if (sample.is_lost) continue;
    if (groups_.empty() || sample.entry_time - groups_.back().start_time > kBurstTime) {
      if (groups_.size() == kTrendGroupCount) {
        detect_usage(sample.departure_time - groups_.back().last_sample.departure_time);
        groups_.pop_front();
      }
      groups_.push_back({sample.entry_time});
    }
    const double previous_ms = groups_.size() > 1 ? groups_.end()[-2].smoothed_delay_ms : 0;
    groups_.back().last_sample = sample;
    groups_.back().smoothed_delay_ms =
        std::lerp(to_milliseconds(sample.get_queue_delay()), previous_ms, kSmoothingFactor);
  }

  const double delivered_rate = observation.delivered_bits_per_second;
  if (usage_ == Usage::kUnderuse) return bits_per_second;
  if (usage_ == Usage::kOveruse) {
    congested_bits_per_second_ = delivered_rate;
    return std::min(bits_per_second, kDecreaseFactor * delivered_rate);
  }
  const double seconds = to_seconds(observation.interval);
  if (delivered_rate * kDecreaseFactor > congested_bits_per_second_.value_or(0)) {
    congested_bits_per_second_.reset();
    return bits_per_second * std::pow(kIncreaseFactorPerSecond, seconds);
  }
  // Half a packet per response time.
  return bits_per_second + 600 * 8 * seconds / to_seconds(observation.round_trip_time + 100ms);
}

double GccController::compute_delay_slope() const {
  double time_sum = 0, delay_sum = 0, product_sum = 0, square_sum = 0;
  for (const Group& group : groups_) {
    const double time_ms = to_milliseconds(group.last_sample.departure_time -
                                           groups_.front().last_sample.departure_time);
    time_sum += time_ms;
    delay_sum += group.smoothed_delay_ms;
    product_sum += time_ms * group.smoothed_delay_ms;
    square_sum += time_ms * time_ms;
  }
  const double count = groups_.size();
  const double denominator = count * square_sum - time_sum * time_sum;
  return denominator > 0 ? (count * product_sum - time_sum * delay_sum) / denominator : 0;
}

void GccController::detect_usage(Duration interval) {
  const double previous_trend_ms = std::exchange(trend_ms_, kTrendGainMs * compute_delay_slope());
  if (trend_ms_ > threshold_ms_) {
    overuse_duration_ += interval;
    if (overuse_duration_ >= kMinOveruseDuration && trend_ms_ >= previous_trend_ms) {
      usage_ = Usage::kOveruse;
    }
  } else {
    overuse_duration_ = 0ns;
    usage_ = trend_ms_ < -threshold_ms_ ? Usage::kUnderuse : Usage::kNormal;
  }
  const double excess_ms = std::abs(trend_ms_) - threshold_ms_;
  if (excess_ms > 15) return;
  const double gain = excess_ms > 0 ? kThresholdIncreaseGain : kThresholdDecreaseGain;
  threshold_ms_ = std::clamp(
      threshold_ms_ + gain * excess_ms * std::min(to_milliseconds(interval), 100.0), 6.0, 600.0);
}

}  // namespace listcast::congestion
