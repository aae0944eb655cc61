#include "link/congestion_detector.h"

#include <gtest/gtest.h>

namespace listcast::link {
namespace {

using State = CongestionDetector::State;

class CongestionDetectorTest : public testing::Test {
 protected:
  // Sends 100 datagrams per feedback frame, and returns the share of the time that `state` takes.
  double measure_state_share(State state, Duration duration, uint64_t clear_loss_percent,
                             uint64_t restricted_loss_percent, Duration queue_delay = 0ns) {
    constexpr Duration kInterval = 25ms;
    double count = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      counters_.expected_count += 100;
      counters_.received_count +=
          100 -
          (detector.get_state() == State::kClear ? clear_loss_percent : restricted_loss_percent);
      detector.add_sample(now += kInterval, queue_delay, 50ms, counters_);
      count += detector.get_state() == state ? 1 : 0;
    }
    return count / static_cast<double>(duration / kInterval);
  }

  CongestionDetector detector;
  TimePoint now{1h};

 private:
  // The detector keeps only their low 32 bits.
  DirectionCounters counters_{UINT32_MAX - 1000, UINT32_MAX - 2000};
};

TEST_F(CongestionDetectorTest, QueueIsCongestionUntilItsLossHasBeenRepaired) {
  EXPECT_EQ(measure_state_share(State::kClear, 1s, 0, 0, 15ms), 1);
  EXPECT_EQ(measure_state_share(State::kCongested, 1s, 10, 10, 30ms), 1);
  EXPECT_EQ(measure_state_share(State::kCongested, 900ms, 0, 0), 1);
  measure_state_share(State::kClear, 200ms, 0, 0);
  EXPECT_EQ(measure_state_share(State::kClear, 58s, 0, 0), 1);
  EXPECT_FALSE(detector.has_spare_capacity(now));
  measure_state_share(State::kClear, 1s, 0, 0);
  EXPECT_TRUE(detector.has_spare_capacity(now));
}

TEST_F(CongestionDetectorTest, LossThatEndsWithTheExtraTrafficIsCongestion) {
  EXPECT_GT(measure_state_share(State::kCongested, 20s, 20, 0), 0.5);
}

TEST_F(CongestionDetectorTest, RandomLossRestrictsRepairsOnlyForItsTests) {
  EXPECT_EQ(measure_state_share(State::kClear, 20s, 4, 4), 1);
  EXPECT_GT(measure_state_share(State::kClear, 20s, 20, 20), 0.8);
  EXPECT_EQ(measure_state_share(State::kCongested, 20s, 20, 20), 0);
}

}  // namespace
}  // namespace listcast::link
