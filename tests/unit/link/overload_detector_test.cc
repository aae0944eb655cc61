#include "link/overload_detector.h"

#include <gtest/gtest.h>

namespace listcast::link {
namespace {

class OverloadDetectorTest : public testing::Test {
 protected:
  // Returns whether the path is overloaded after the samples.
  bool add_samples(int count, Duration queue_delay, float loss_ratio) {
    for (int index = 0; index < count; ++index)
      detector.add_sample(now += 30ms, {.queue_delay = queue_delay, .loss_ratio = loss_ratio});
    return detector.is_overloaded(now);
  }

  OverloadDetector detector;
  TimePoint now{1h};
};

TEST_F(OverloadDetectorTest, NeitherAQueueNorRandomLossAloneIsAnOverload) {
  EXPECT_FALSE(add_samples(100, 200ms, 0.02F));
  EXPECT_FALSE(add_samples(100, 5ms, 0.4F));
  EXPECT_FALSE(add_samples(1, 50ms, 0.4F));
}

TEST_F(OverloadDetectorTest, OverloadEndsWithItsQueueOrWithItsLoss) {
  ASSERT_TRUE(add_samples(2, 50ms, 0.5F));
  EXPECT_TRUE(add_samples(100, 50ms, 0.1F));
  EXPECT_FALSE(add_samples(1, 0ms, 0));
  ASSERT_TRUE(add_samples(20, 50ms, 0.5F));
  EXPECT_TRUE(add_samples(1, 0ms, 0));
  EXPECT_FALSE(add_samples(1, 0ms, 0));
  ASSERT_TRUE(add_samples(20, 50ms, 0.5F));
  EXPECT_FALSE(add_samples(10, 50ms, 0));
}

TEST_F(OverloadDetectorTest, OverloadEndsWithoutFurtherEvidence) {
  ASSERT_TRUE(add_samples(2, 50ms, 0.5F));
  EXPECT_TRUE(detector.is_overloaded(now + 2s));
  EXPECT_FALSE(detector.is_overloaded(now + 3s));
  EXPECT_FALSE(add_samples(100, 5ms, 0.5F));
}

}  // namespace
}  // namespace listcast::link
