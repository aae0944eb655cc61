#pragma once

#include <array>

#include "congestion/samples.h"

namespace listcast::congestion {

// A lower bound of a link's capacity: the least rate at which a token bucket could have passed
// what the link has delivered. An estimate errs in both directions, and so cannot keep a limit.
class CapacityBound {
 public:
  // A shaper with a deeper bucket gives no earlier signal than a policer.
  static constexpr double kMaxBucketBitCount = 8 * 64 * 1024;

  // The last period that began and ended with an empty bucket: with a queue, or a policer's drop.
  struct Saturation {
    Duration get_duration() const { return end_time - start_time; }
    // An estimate of the capacity, or 0 if the period is too short for one.
    double get_rate() const {
      return 3 * get_duration() >= kMeasurementInterval ? bit_count / to_seconds(get_duration())
                                                        : 0;
    }

    TimePoint start_time = TimePoint::min();
    TimePoint end_time = TimePoint::min();
    double bit_count = 0;
    bool has_drops = false;
    // Whether a later sample may extend it.
    bool is_open = false;
  };

  // A sample that waited `min_queue_delay` has found the bucket empty.
  void add_samples(Samples samples, Duration min_queue_delay);
  // The link has been measured at `capacity`, which refutes a higher bound.
  void handle_capacity(double capacity);
  // Nothing limits the flow. A policer would have led to a limit by now, so earlier drops were
  // random.
  void handle_unlimited_flow();
  // A saturation that ended after `time` was another link's.
  void forget_saturation(TimePoint time);

  // Forgets the estimate too.
  void forget_policer();
  // For a link whose capacity is known without samples. Later ones can refute it.
  void assume_rate(double bits_per_second);
  void assume_policer(double bits_per_second) { policed_rate_ = bits_per_second; }

  // In bits per second, with IP and UDP headers.
  double get_rate() const { return bits_per_second_; }
  // The same for a policer with the deepest bucket, which gives no signal before it is exceeded.
  double get_min_policer_rate() const { return min_policer_bits_per_second_; }
  // The deepest bucket that the link may have. A burst proves a rate only with its excess.
  double get_bucket_bit_count() const;
  const Saturation& get_saturation() const { return saturation_; }
  // The rate of the last saturation that showed one.
  std::optional<double> get_estimate() const { return estimate_; }
  // When a sample last entered that found the beginning of a queue.
  TimePoint get_queue_time() const { return queue_time_; }
  TimePoint get_last_entry_time() const { return last_entry_time_; }

 private:
  struct Period {
    // Restarts the period if a bucket that fills at `fill_rate` was full.
    void add_sample(const Sample& sample, double fill_rate);

    TimePoint start_time;
    double bit_count = 0;
  };

  // The part of `saturation_` up to one of its drops.
  struct Prefix {
    Duration duration{};
    double bit_count = 0;
    // The least rate of a bucket that was empty at its start.
    double min_bits_per_second = 0;
  };

  // Both return whether the sample has found the bucket empty.
  bool add_delivery(const Sample& sample, Duration min_queue_delay);
  bool add_loss(const Sample& sample);
  void extend_saturation(const Sample& sample, Duration max_jitter);
  void remove_refuted_prefix(TimePoint drop_time, Duration max_jitter);
  void follow_drops(double bit_count, Duration duration);
  void update_periods(const Sample& sample);
  void raise_rate(double bit_count, Duration duration);

  double bits_per_second_ = 0;
  // The same without the series of drops. Random loss can begin one while a bucket has tokens.
  double lossless_bits_per_second_ = 0;
  TimePoint last_entry_time_ = TimePoint::min();
  TimePoint last_departure_time_;
  TimePoint queue_time_;
  // One bit per sample, with the newest lowest.
  uint32_t loss_history_ = 0;
  TimePoint loss_time_;
  // Delivered since the last loss.
  double clean_bit_count_ = 0;
  // The rate that passed during the last series of drops, until the link refutes a policer.
  std::optional<double> policed_rate_;
  // The mean delay of the samples that found the link idle.
  Duration mean_jitter_ = kMeasurementInterval / 10;

  Saturation saturation_;
  std::optional<double> estimate_;
  // Delivered since the start of `saturation_`, and entered after `drop_time_`.
  double saturated_bit_count_ = 0;
  double dropped_bit_count_ = 0;
  TimePoint drop_time_;
  Prefix fastest_prefix_;

  // Each is the time since a bucket was full, for buckets that fill at 1, 2 and 4 times the bound.
  std::array<Period, 3> periods_;
  // The same for 1 and 2 times the least rate of a policer.
  std::array<Period, 2> policer_periods_;
  double min_policer_bits_per_second_ = 0;
};

}  // namespace listcast::congestion
