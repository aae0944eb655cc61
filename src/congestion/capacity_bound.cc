#include "congestion/capacity_bound.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace listcast::congestion {
namespace {

constexpr int kHistorySize = std::numeric_limits<uint32_t>::digits;
// Of separate losses in the history. Random loss of a few percent rarely has as many.
constexpr int kMinPolicedBurstCount = 4;

// A larger sample includes earlier datagrams whose arrival times are unknown.
double count_bits(const Sample& sample) {
  return std::min(8.0 * sample.size, kMaxDatagramBitCount);
}

double get_policer_bit_count(double bits_per_second) {
  return std::max(CapacityBound::kMaxBucketBitCount,
                  bits_per_second * to_seconds(kMaxBucketDuration));
}

}  // namespace

void CapacityBound::add_samples(Samples samples, Duration min_queue_delay) {
  for (const Sample& sample : samples) {
    last_entry_time_ = sample.entry_time;
    // A queue's overflow adds nothing to what its delay shows.
    const bool is_saturated = sample.is_lost
                                  ? add_loss(sample) && sample.get_queue_delay() < min_queue_delay
                                  : add_delivery(sample, min_queue_delay);
    if (is_saturated)
      extend_saturation(sample,
                        std::min(2 * mean_jitter_, min_queue_delay / 2) + min_queue_delay / 8);
    last_departure_time_ = sample.departure_time;
  }
}

bool CapacityBound::add_delivery(const Sample& sample, Duration min_queue_delay) {
  loss_history_ <<= 1;
  // A policer that a probe exceeds drops a datagram every few.
  if (clean_bit_count_ += count_bits(sample);
      clean_bit_count_ > 2 * kMinPolicedBurstCount * kMaxDatagramBitCount) {
    loss_history_ = 0;
    if (saturation_.has_drops) saturation_.is_open = false;
  }
  update_periods(sample);
  const TimePoint departure_time = sample.departure_time - sample.overtaking_duration;
  if (sample.entry_time > drop_time_ && departure_time > saturation_.start_time) {
    saturated_bit_count_ += count_bits(sample);
  }
  const Duration delay = departure_time - sample.entry_time;
  if (delay >= std::min(min_queue_delay, min_queue_delay / 2 + 2 * mean_jitter_)) return true;
  // The queue has drained, or jitter has begun the saturation while the bucket had tokens.
  if (drop_time_ == TimePoint::min() && sample.get_queue_delay() < min_queue_delay / 3)
    saturation_.is_open = false;
  if (delay > min_queue_delay / 4 + 2 * mean_jitter_) queue_time_ = sample.entry_time;
  if (last_departure_time_ < sample.entry_time)
    mean_jitter_ += (delay - mean_jitter_) / kHistorySize;
  return false;
}

bool CapacityBound::add_loss(const Sample& sample) {
  // A bucket refills after its last drop.
  if (sample.entry_time > std::exchange(loss_time_, sample.entry_time) + kMeasurementInterval) {
    loss_history_ = 0;
  }
  loss_history_ = loss_history_ << 1 | 1;
  clean_bit_count_ = 0;
  dropped_bit_count_ += count_bits(sample);
  const int burst_count = std::popcount(loss_history_ & ~(loss_history_ << 1));
  return burst_count >= kMinPolicedBurstCount ||
         std::popcount(loss_history_) >= 3 * kMinPolicedBurstCount;
}

void CapacityBound::extend_saturation(const Sample& sample, Duration max_jitter) {
  if (!saturation_.is_open ||
      sample.departure_time > saturation_.end_time + kMeasurementInterval / 2) {
    saturation_.start_time =
        sample.is_lost ? sample.entry_time : sample.departure_time - sample.overtaking_duration;
    saturated_bit_count_ = dropped_bit_count_ = 0;
    fastest_prefix_ = {};
    // What entered before a drop may arrive after it, but has taken its tokens before.
    drop_time_ = sample.is_lost ? sample.entry_time : TimePoint::min();
  }
  if (sample.is_lost) remove_refuted_prefix(sample.departure_time, max_jitter);
  saturation_ = {saturation_.start_time, sample.departure_time, saturated_bit_count_,
                 sample.is_lost, true};
  if (saturation_.get_rate() > 0) estimate_ = saturation_.get_rate();
  // A shorter queue may be a receiver's.
  if (saturation_.get_duration() < kMeasurementInterval * (sample.is_lost ? 2 : 5) / 4) return;
  // An empty bucket may have almost enough tokens for one datagram, and paths reorder by one.
  const double bit_count = saturation_.bit_count - 2 * kMaxDatagramBitCount;
  const Duration duration = saturation_.get_duration() + max_jitter;
  if (sample.is_lost) return follow_drops(bit_count, duration);
  raise_rate(bit_count, duration);
}

// Random loss can begin a series of drops while the bucket has tokens. The beginning of that series
// then passes more than the longer remainder allows.
void CapacityBound::remove_refuted_prefix(TimePoint drop_time, Duration max_jitter) {
  const Duration duration = drop_time - saturation_.start_time;
  const double min_rate =
      (saturated_bit_count_ - kMaxDatagramBitCount) / to_seconds(duration + max_jitter);
  Prefix& prefix = fastest_prefix_;
  if (min_rate > prefix.min_bits_per_second) prefix = {duration, saturated_bit_count_, min_rate};
  if (duration <= 2 * prefix.duration) return;
  const double max_rate = (saturated_bit_count_ - prefix.bit_count + kMaxDatagramBitCount) /
                          to_seconds(duration - prefix.duration);
  if (max_rate >= prefix.min_bits_per_second) return;
  if (max_rate < bits_per_second_) bits_per_second_ = lossless_bits_per_second_;
  saturation_.start_time += prefix.duration;
  saturated_bit_count_ -= prefix.bit_count;
  prefix = {};
}

void CapacityBound::follow_drops(double bit_count, Duration duration) {
  policed_rate_ = saturation_.get_rate();
  // A measurement that is a few percent too low would let the same policer refute itself.
  if (policed_rate_ >= kFillRatio * min_policer_bits_per_second_)
    policed_rate_ = std::max(saturation_.get_rate(), min_policer_bits_per_second_);
  const double expected_bit_count = bits_per_second_ * to_seconds(saturation_.get_duration());
  // The link was offered more than the bound, and has passed less.
  if (saturation_.get_duration() >= 2 * kMeasurementInterval &&
      kFillRatio * (saturation_.bit_count + dropped_bit_count_) > expected_bit_count &&
      saturation_.bit_count + kMaxDatagramBitCount < expected_bit_count) {
    bits_per_second_ = lossless_bits_per_second_;
  }
  bits_per_second_ = std::max(bits_per_second_, bit_count / to_seconds(duration));
}

double CapacityBound::get_bucket_bit_count() const {
  return policed_rate_ ? get_policer_bit_count(bits_per_second_) : kMaxBucketBitCount;
}

void CapacityBound::Period::add_sample(const Sample& sample, double fill_rate) {
  if (bit_count == 0 || bit_count < fill_rate * to_seconds(sample.entry_time - start_time))
    *this = {sample.entry_time};
  bit_count += count_bits(sample);
}

void CapacityBound::update_periods(const Sample& sample) {
  // A period that a steady flow keeps open would dilute the next burst.
  for (double fill_rate = std::max(min_policer_bits_per_second_, kMinBitsPerSecond / 2);
       Period & period : policer_periods_) {
    period.add_sample(sample, fill_rate);
    const Duration duration = sample.departure_time - period.start_time + 2 * mean_jitter_;
    min_policer_bits_per_second_ = std::max(
        min_policer_bits_per_second_, period.bit_count / to_seconds(duration + kMaxBucketDuration));
    fill_rate *= 2;
  }
  double fill_rate = std::max(bits_per_second_, kMinBitsPerSecond / 2);
  for (Period& period : periods_) {
    period.add_sample(sample, fill_rate);
    const Duration duration = sample.departure_time - period.start_time + 2 * mean_jitter_;
    // A policer's bucket grows with its rate, which may exceed the bound.
    const double bucket_share =
        policed_rate_ ? to_seconds(kMaxBucketDuration) / to_seconds(duration + kMaxBucketDuration)
                      : 0;
    raise_rate(period.bit_count - std::max(kMaxBucketBitCount, bucket_share * period.bit_count),
               duration);
    // No policer of that rate passes this much, so the loss was random or the link has changed.
    if (policed_rate_ && period.start_time > saturation_.end_time &&
        kFillRatio * (period.bit_count - get_policer_bit_count(*policed_rate_)) >
            *policed_rate_ * to_seconds(duration)) {
      forget_policer();
    }
    fill_rate *= 2;
  }
}

void CapacityBound::raise_rate(double bit_count, Duration duration) {
  lossless_bits_per_second_ = std::max(lossless_bits_per_second_,
                                       bit_count / to_seconds(std::max<Duration>(duration, 1ms)));
  bits_per_second_ = std::max(bits_per_second_, lossless_bits_per_second_);
}

void CapacityBound::handle_unlimited_flow() {
  if (saturation_.has_drops && last_entry_time_ > saturation_.end_time + 2 * kMaxBucketDuration) {
    forget_policer();
  }
}

void CapacityBound::forget_saturation(TimePoint time) {
  loss_history_ = 0;
  if (saturation_.end_time <= time) return;
  saturation_ = {};
  queue_time_ = {};
  forget_policer();
}

void CapacityBound::assume_rate(double bits_per_second) {
  for (double* rate :
       {&bits_per_second_, &lossless_bits_per_second_, &min_policer_bits_per_second_})
    *rate = std::max(*rate, bits_per_second);
}

void CapacityBound::forget_policer() {
  policed_rate_.reset();
  estimate_.reset();
}

void CapacityBound::handle_capacity(double capacity) {
  // A measurement that contradicts the bound may be too high itself.
  if (capacity < kFillRatio * bits_per_second_) {
    capacity *= kFillRatio;
    estimate_ = capacity;
    periods_ = {};
    policer_periods_ = {};
    saturation_ = {last_entry_time_, last_entry_time_};
    saturated_bit_count_ = 0;
    drop_time_ = last_entry_time_;
  }
  bits_per_second_ = std::min(bits_per_second_, capacity);
  min_policer_bits_per_second_ = std::min(min_policer_bits_per_second_, capacity);
  lossless_bits_per_second_ = std::min(lossless_bits_per_second_, capacity);
}

}  // namespace listcast::congestion
