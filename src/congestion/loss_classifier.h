#pragma once

#include <vector>

#include "congestion/delay_controller.h"

namespace listcast::congestion {

// More loss than this is never taken for random.
inline constexpr double kMaxRandomLossRatio = 0.25;

// Tells a policer or a shallow queue from random loss. When loss exceeds the link's random loss,
// and occurs mostly where the flow is ahead of its mean rate, the rate falls to the delivered rate
// as a test. If the loss does not fall with it, it is random after all, and the rate is restored.
class LossClassifier {
 public:
  enum class Verdict : uint8_t { kNone, kLowerRate, kRestoreRate };

  Verdict classify_loss(const Observation& observation);
  // Discards the evidence, because a queue explains it.
  void reset();

  // Returns true, once, when heavy loss that a lower rate did not reduce has ended.
  bool detect_end_of_heavy_loss(Samples history);
  bool has_heavy_random_loss() const { return has_heavy_random_loss_; }

  bool is_testing() const { return test_.has_value(); }
  // The capacity that would explain the loss of the last kLowerRate.
  double get_suspected_capacity() const { return suspected_capacity_; }
  double get_random_loss_ratio() const { return random_loss_ratio_; }

 private:
  struct Test {
    TimePoint start_time;
    double initial_loss_ratio = 0;
  };

  Verdict detect_loss_increase(const Observation& observation);
  Verdict evaluate_test(const Observation& observation, Test test);
  void accept_as_random();
  void count_random_loss();

  double random_loss_ratio_ = 0;
  bool has_heavy_random_loss_ = false;
  double tested_loss_ratio_ = 0;
  double random_sample_count_ = 0;
  // A cumulative sum of the loss in excess of the tolerated loss (Page's test).
  double excess_loss_ = 0;
  TimePoint delivery_time_;
  int consecutive_loss_count_ = 0;
  // Since `excess_loss_` was last 0, or since the start of the test.
  std::vector<Sample> samples_;
  // Where `excess_loss_` became half significant.
  size_t onset_index_ = 0;
  std::optional<Test> test_;
  double suspected_capacity_ = 0;
  // When a thin flow's loss last suggested a limit. The loss that follows has to confirm it.
  TimePoint suspicion_time_ = TimePoint::min();
};

}  // namespace listcast::congestion
