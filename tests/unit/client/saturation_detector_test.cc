#include "client/rate/saturation_detector.h"

#include <gtest/gtest.h>

#include <functional>

namespace listcast::client {
namespace {

constexpr Duration kFeedbackInterval = 33ms;
constexpr double kBytesPerSecond = 500e3;

// Returns the first capacity that the detector reports for one second of samples. They start as
// those of a lossless 4 Mbps flow without a queue, and `modify` changes them.
std::optional<double> detect(const std::function<void(int, DeliverySample&)>& modify,
                             double proven_bits_per_second = 0) {
  SaturationDetector detector;
  for (int index = 0; index < 30; ++index) {
    const Duration time = index * kFeedbackInterval;
    const auto byte_count = static_cast<uint64_t>(to_seconds(time) * kBytesPerSecond);
    DeliverySample sample{time, 0ms, byte_count, byte_count / 1000, byte_count / 1000};
    modify(index, sample);
    if (const auto capacity = detector.add_sample(sample, proven_bits_per_second)) return capacity;
  }
  return std::nullopt;
}

TEST(SaturationDetectorTest, GrowingQueueYieldsTheDeliveryRate) {
  const auto grow = [](int index, DeliverySample& sample) { sample.queue_delay = index * 10ms; };
  EXPECT_NEAR(detect(grow).value_or(0), 4e6, 1e3);
  EXPECT_NEAR(detect(grow, 20e6).value_or(0), 4e6, 1e3);
}

TEST(SaturationDetectorTest, FullQueueThatDropsYieldsTheDeliveryRate) {
  const auto overflow = [](int /*index*/, DeliverySample& sample) {
    sample.queue_delay = 50ms;
    sample.expected_count *= 2;
  };
  EXPECT_NEAR(detect(overflow).value_or(0), 4e6, 1e3);
}

TEST(SaturationDetectorTest, IgnoresLossWithoutQueue) {
  EXPECT_FALSE(detect([](int /*index*/, DeliverySample& sample) { sample.expected_count *= 2; }));
}

TEST(SaturationDetectorTest, IgnoresConstantExtraDelay) {
  EXPECT_FALSE(detect(
      [](int index, DeliverySample& sample) { sample.queue_delay = index > 5 ? 150ms : 0ms; }));
}

TEST(SaturationDetectorTest, IgnoresReceiverThatStallsRepeatedly) {
  EXPECT_FALSE(detect([](int index, DeliverySample& sample) {
    const Duration read_time = (index / 4 + 1) * 4 * kFeedbackInterval;
    sample.queue_delay = read_time - std::exchange(sample.time, read_time);
  }));
}

TEST(SaturationDetectorTest, IgnoresModerateDelayOnLinkThatHasProvedFaster) {
  const auto fluctuate = [](int index, DeliverySample& sample) {
    sample.queue_delay = 30ms + index % 8 * 10ms;
  };
  EXPECT_TRUE(detect(fluctuate));
  EXPECT_FALSE(detect(fluctuate, 20e6));
}

}  // namespace
}  // namespace listcast::client
