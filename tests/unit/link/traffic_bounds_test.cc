// The pieces that bound a hop's traffic, each on seeded random input.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "link/capacity_estimator.h"
#include "link/extra_traffic_budget.h"
#include "link/mean_rate_limiter.h"

namespace listcast::link {
namespace {

constexpr size_t kDatagramSize = 1200;

class TrafficBoundsTest : public ::testing::TestWithParam<int> {
 protected:
  double draw_uniform(double min, double max) {
    return std::uniform_real_distribution(min, max)(random_);
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  TimePoint now_{1000s};
};

TEST_P(TrafficBoundsTest, ExtraTrafficIsAQuarterOfTheAcknowledgedBytes) {
  ExtraTrafficBudget budget;
  double acknowledged_bytes = 0;
  double extra_bytes = 0;
  for (int step = 0; step < 5000; ++step) {
    budget.advance_time(now_ += 2ms);
    const auto size = static_cast<size_t>(draw_uniform(0, 4 * kDatagramSize));
    budget.add_acknowledged_bytes(size);
    acknowledged_bytes += static_cast<double>(size);
    while (budget.try_charge(kDatagramSize, draw_uniform(0, 1) < 0.5)) extra_bytes += kDatagramSize;
  }
  EXPECT_NEAR(extra_bytes / acknowledged_bytes, 0.25, 0.01);
}

TEST_P(TrafficBoundsTest, AudioIsRepairedAfterVideoHasUsedTheBudget) {
  ExtraTrafficBudget budget;
  budget.add_acknowledged_bytes(static_cast<size_t>(draw_uniform(0, 1e6)));
  while (budget.try_charge(kDatagramSize, /*is_priority=*/false)) {
  }
  EXPECT_TRUE(budget.try_charge(100, /*is_priority=*/true));
}

TEST_P(TrafficBoundsTest, NoWindowExceedsTheMeanRateAlthoughAudioNeverWaits) {
  constexpr size_t kAudioSize = 200;
  const double rate = draw_uniform(1e6, 10e6);
  MeanRateLimiter limiter;
  limiter.set_limit(now_, rate, 1.1 * 8 * kAudioSize * 50);
  std::deque<size_t> window;
  size_t window_size = 0;
  size_t max_window_size = 0;
  for (int step = 0; step < 20'000; ++step, now_ += 1ms) {
    size_t size = step % 20 == 0 ? kAudioSize : 0;
    limiter.count_bytes(now_, size);
    // Bursts of video.
    for (int count = draw_uniform(0, 1) < 0.05 ? 60 : 0;
         count > 0 && limiter.get_allowance(now_) >= kDatagramSize; --count) {
      limiter.count_bytes(now_, kDatagramSize);
      size += kDatagramSize;
    }
    window.push_back(size);
    window_size += size;
    if (window.size() > 2000) {
      window_size -= window.front();
      window.pop_front();
    }
    max_window_size = std::max(max_window_size, window_size);
  }
  const double load_ratio = 8 * static_cast<double>(max_window_size) / (2 * rate);
  EXPECT_LE(load_ratio, 1);
  EXPECT_GT(load_ratio, 0.95);
}

// A fluid model of a relay link, whose sender obeys the estimator.
class CapacityEstimatorTest : public TrafficBoundsTest {
 protected:
  static constexpr Duration kStep = 25ms;

  // Returns the mean offered rate.
  double run_for(Duration duration) {
    double offered_bits = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      const double limit = estimator_.get_bits_per_second();
      const double bits = to_seconds(kStep) * (limit > 0 ? std::min(limit, demand_) : demand_);
      offered_bits += bits;
      const double delivered_bits = std::min(queue_bits_ + bits, capacity_ * to_seconds(kStep));
      const double waiting_bits = queue_bits_ + bits - delivered_bits;
      queue_bits_ = std::min(waiting_bits, capacity_ * to_seconds(max_queue_delay_));
      expected_bits_ += delivered_bits + waiting_bits - queue_bits_;
      const int count = static_cast<int>(delivered_bits / 8 / kDatagramSize);
      int lost_count = 0;
      for (int index = 0; index < count; ++index) {
        is_in_burst_ =
            draw_uniform(0, 1) < (is_in_burst_ ? 1 - (1 - random_loss_ratio_) / mean_burst_length_
                                               : random_loss_ratio_ / mean_burst_length_);
        lost_count += is_in_burst_ ? 1 : 0;
      }
      received_bits_ += delivered_bits - 8.0 * kDatagramSize * lost_count;
      estimator_.add_sample(
          {now_,
           delay_ + from_seconds(queue_bits_ / capacity_),
           2 * delay_,
           {.expected_count = static_cast<uint64_t>(expected_bits_ / 8 / kDatagramSize),
            .received_count = static_cast<uint64_t>(received_bits_ / 8 / kDatagramSize),
            .received_bytes = static_cast<uint64_t>(received_bits_ / 8)}});
    }
    return offered_bits / to_seconds(duration);
  }

  void expect_convergence_and_recovery() {
    EXPECT_NEAR(run_for(2s) / demand_, 1, 1e-6);
    capacity_ = draw_uniform(0.3, 0.9) * demand_;
    run_for(2s);
    const double load_ratio = run_for(10s) / capacity_;
    EXPECT_LT(load_ratio, 1.15);
    EXPECT_GT(load_ratio, 0.8);
    capacity_ *= draw_uniform(0.7, 0.9);
    run_for(2s);
    EXPECT_LT(run_for(10s) / capacity_, 1.15);
    capacity_ = 2 * demand_;
    run_for(2s);
    EXPECT_EQ(estimator_.get_bits_per_second(), 0);
  }

  CapacityEstimator estimator_;
  double demand_ = 3e6 * std::pow(150, draw_uniform(0, 1));
  double capacity_ = 2 * demand_;
  Duration delay_ = 20ms;
  Duration max_queue_delay_ = 200ms;
  double random_loss_ratio_ = 0;
  double mean_burst_length_ = 1;
  bool is_in_burst_ = false;
  double queue_bits_ = 0;
  double expected_bits_ = 0;
  double received_bits_ = 0;
};

TEST_P(CapacityEstimatorTest, FollowsAShaper) {
  expect_convergence_and_recovery();
}

TEST_P(CapacityEstimatorTest, FollowsAPolicer) {
  max_queue_delay_ = 0ms;
  expect_convergence_and_recovery();
}

TEST_P(CapacityEstimatorTest, IgnoresALongerRouteAndRandomLoss) {
  run_for(2s);
  delay_ += from_seconds(draw_uniform(0.03, 0.2));
  run_for(2s);
  EXPECT_NEAR(run_for(5s) / demand_, 1, 1e-6);
  random_loss_ratio_ = draw_uniform(0.01, 0.12);
  run_for(2s);
  EXPECT_GT(run_for(10s) / demand_, 0.95) << random_loss_ratio_ << " of " << demand_;
}

TEST_P(CapacityEstimatorTest, StepOfTheDelaySetsNoLimit) {
  run_for(2s);
  delay_ += from_seconds(draw_uniform(0.03, 0.2));
  EXPECT_NEAR(run_for(2s) / demand_, 1, 1e-6);
}

TEST_P(CapacityEstimatorTest, IgnoresBurstyLoss) {
  random_loss_ratio_ = draw_uniform(0.01, 0.06);
  mean_burst_length_ = draw_uniform(2, 20);
  run_for(2s);
  EXPECT_GT(run_for(20s) / demand_, 0.9)
      << random_loss_ratio_ << " of " << demand_ << " in bursts of " << mean_burst_length_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrafficBoundsTest, ::testing::Range(1, 11));
INSTANTIATE_TEST_SUITE_P(Seeds, CapacityEstimatorTest, ::testing::Range(1, 31));

}  // namespace
}  // namespace listcast::link
