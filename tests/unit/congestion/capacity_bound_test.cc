#include "congestion/capacity_bound.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/support/known_issue.h"

namespace listcast::congestion {
namespace {

constexpr Duration kMinQueueDelay = 30ms;
constexpr uint32_t kDatagramSize = 1200;

// A token bucket with an unbounded queue, or with none, that reports to a CapacityBound.
struct Bucket {
  void send_at_rate(double bits_per_second, Duration duration) {
    const Duration interval = from_seconds(8.0 * kDatagramSize / bits_per_second);
    for (const TimePoint end_time = now + duration; now < end_time; now += interval) {
      const Duration depth = from_seconds(8 * bucket_size / capacity);
      const TimePoint refill_time =
          std::max(full_time, now) + from_seconds(8.0 * kDatagramSize / capacity);
      const TimePoint departure_time = std::max(now, refill_time - depth);
      const bool is_lost = (is_policer && departure_time > now) ||
                           (loss_period > 0 && ++datagram_count % loss_period == 0);
      const Duration jitter = max_jitter * static_cast<int>(random() % 101) / 100;
      if (!is_lost) full_time = refill_time;
      last_departure_time = std::max(last_departure_time, is_lost ? now : departure_time + jitter);
      const Sample sample{now, last_departure_time, kDatagramSize, is_lost};
      bound.add_samples({&sample, 1}, kMinQueueDelay);
    }
  }

  double capacity = 5e6;
  double bucket_size = 1500;
  bool is_policer = false;
  // One of this many datagrams is lost whatever the bucket holds.
  int loss_period = 0;
  int datagram_count = 0;
  Duration max_jitter{};
  std::mt19937 random{1};
  TimePoint now = TimePoint{} + 1h;
  TimePoint full_time;
  TimePoint last_departure_time;
  CapacityBound bound;
};

TEST(CapacityBoundTest, NeverExceedsTheCapacityOfARandomLink) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Bucket link{.random = std::mt19937(seed)};
    const auto draw_between = [&](double low, double high) {
      return std::uniform_real_distribution(low, high)(link.random);
    };
    link.capacity = draw_between(0.5e6, 8e6);
    link.bucket_size = draw_between(1500, CapacityBound::kMaxBucketBitCount / 8);
    link.is_policer = seed % 2 == 0;
    link.max_jitter = from_seconds(draw_between(0, 0.015));
    for (int burst = 0; burst < 20; ++burst) {
      link.send_at_rate(draw_between(0.1, 0.5) * link.capacity, from_seconds(draw_between(0.5, 2)));
      link.send_at_rate(draw_between(1, 4) * link.capacity, from_seconds(draw_between(0, 0.3)));
    }
    EXPECT_LE(link.bound.get_rate(), link.capacity);
    EXPECT_GE(link.bound.get_rate(), 0.4 * link.capacity);
  }
}

TEST(CapacityBoundTest, OneQueueOrOneSeriesOfDropsGivesATightBound) {
  for (const bool is_policer : {false, true}) {
    Bucket link{.bucket_size = 3000, .is_policer = is_policer, .max_jitter = 2ms};
    link.send_at_rate(1e6, 2s);
    EXPECT_LE(link.bound.get_rate(), 1e6);
    EXPECT_FALSE(link.bound.get_estimate());
    link.send_at_rate(1.3 * link.capacity, 250ms);
    EXPECT_NEAR(link.bound.get_rate(), 0.97 * link.capacity, 0.03 * link.capacity);
  }
}

TEST(CapacityBoundTest, ABurstProvesARateOnlyBeyondTheDeepestBucket) {
  Bucket link{.capacity = 100e6};
  link.send_at_rate(1e6, 10s);
  link.send_at_rate(5e6, 100ms);
  EXPECT_LT(link.bound.get_rate(), 1.1e6);
  link.send_at_rate(1e6, 1s);
  link.send_at_rate(10e6, 100ms);
  EXPECT_NEAR(link.bound.get_rate(), 4.7e6, 0.3e6);
}

TEST(CapacityBoundTest, NoBurstProvesMoreThanThePolicerWithTheDeepestBucket) {
  for (const double bits_per_second : {8e6, 20e6, 500e6}) {
    Bucket link{.capacity = 5e6, .bucket_size = 5e6 / 8, .is_policer = true};
    link.send_at_rate(1.5e6, 2s);
    link.send_at_rate(bits_per_second, from_seconds(15e6 / bits_per_second));
    EXPECT_LE(link.bound.get_min_policer_rate(), link.capacity);
    EXPECT_GE(link.bound.get_min_policer_rate(), 0.75 * link.capacity);
  }
}

TEST(CapacityBoundTest, APolicerIsForgottenOnceTheLinkCarriesMore) {
  Bucket link{.capacity = 2e6, .is_policer = true};
  link.send_at_rate(3e6, 400ms);
  EXPECT_GT(link.bound.get_bucket_bit_count(), CapacityBound::kMaxBucketBitCount);
  link.capacity = 100e6;
  link.send_at_rate(1.9e6, 5s);
  EXPECT_GT(link.bound.get_bucket_bit_count(), CapacityBound::kMaxBucketBitCount);
  link.send_at_rate(10e6, 400ms);
  EXPECT_EQ(link.bound.get_bucket_bit_count(), CapacityBound::kMaxBucketBitCount);
}

TEST(CapacityBoundKnownIssueTest, RandomLossInABurstThatTokensPayForProvesNoRate) {
  Bucket link{.capacity = 2e6, .bucket_size = 64000, .is_policer = true};
  link.send_at_rate(1e6, 2s);
  ASSERT_LE(link.bound.get_rate(), link.capacity);
  link.loss_period = 6;
  link.send_at_rate(4e6, 200ms);
  testing::expect_known_issue([&] { EXPECT_LE(link.bound.get_rate(), link.capacity); });
}

TEST(CapacityBoundTest, ALongerSeriesOfDropsRefutesOneThatRandomLossBegan) {
  Bucket link{.capacity = 2e6, .bucket_size = 64000, .is_policer = true};
  link.send_at_rate(1e6, 2s);
  link.loss_period = 6;
  link.send_at_rate(4e6, 200ms);
  link.loss_period = 0;
  link.send_at_rate(1e6, 200ms);
  link.send_at_rate(1.3 * link.bound.get_rate(), 444ms);
  EXPECT_LE(link.bound.get_rate(), link.capacity);
  EXPECT_GE(link.bound.get_rate(), 0.9 * link.capacity);
}

TEST(CapacityBoundTest, RandomLossShortlyBeforeTheBucketEmptiesProvesNoRate) {
  for (Duration loss_duration = 15ms; loss_duration < 70ms; loss_duration += 5ms) {
    SCOPED_TRACE(to_milliseconds(loss_duration));
    Bucket link{.capacity = 1e6, .bucket_size = 64000, .is_policer = true};
    link.send_at_rate(0.7e6, 2s);
    link.send_at_rate(8e6, 70ms - loss_duration);
    link.loss_period = 6;
    link.send_at_rate(8e6, loss_duration);
    link.loss_period = 0;
    link.send_at_rate(8e6, 150ms);
    EXPECT_LE(link.bound.get_rate(), link.capacity);
    EXPECT_GE(link.bound.get_rate(), 0.7 * link.capacity);
  }
}

TEST(CapacityBoundTest, JitterShortlyBeforeTheBucketEmptiesProvesNoRate) {
  Bucket link{.capacity = 1e6, .bucket_size = 32000};
  link.send_at_rate(0.5e6, 2s);
  link.send_at_rate(4e6, 40ms);
  link.last_departure_time = link.now + 22ms;
  link.send_at_rate(4e6, 100ms);
  EXPECT_LE(link.bound.get_rate(), link.capacity);
  EXPECT_GE(link.bound.get_rate(), 0.7 * link.capacity);
}

TEST(CapacityBoundTest, ALowerMeasurementReplacesTheBound) {
  Bucket link;
  link.send_at_rate(6e6, 400ms);
  link.send_at_rate(1e6, 1s);
  link.capacity = 2e6;
  link.bound.handle_capacity(2.1e6);
  link.send_at_rate(1.5e6, 1s);
  EXPECT_NEAR(link.bound.get_rate(), 1.9e6, 0.1e6);
}

}  // namespace
}  // namespace listcast::congestion
