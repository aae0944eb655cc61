#include "gateway/heartbeat_schedule.h"

#include <gtest/gtest.h>

namespace listcast::gateway {
namespace {

class HeartbeatScheduleTest : public ::testing::Test {
 protected:
  // The browser sends a datagram just before every `datagram_interval`-th tick, or none for 0.
  int count_heartbeats(int tick_count, int datagram_interval, Health health = Health::kGood) {
    int count = 0;
    for (int tick = 0; tick < tick_count; ++tick) {
      const bool has_datagram = datagram_interval > 0 && tick % datagram_interval == 0;
      silence_ = has_datagram ? 10ms : silence_ + 100ms;
      count += schedule_.admit_heartbeat({silence_, health}) ? 1 : 0;
    }
    return count;
  }

  HeartbeatSchedule schedule_{100ms};
  Duration silence_{};
};

TEST_F(HeartbeatScheduleTest, OnlyAQuietBrowserGetsFewer) {
  EXPECT_EQ(count_heartbeats(20, 1), 20);
  schedule_.set_quiet(true);
  EXPECT_EQ(count_heartbeats(20, 1), 4);
  schedule_.set_quiet(false);
  EXPECT_EQ(count_heartbeats(20, 1), 20);
}

TEST_F(HeartbeatScheduleTest, EndOfAFlowIsReportedForASecondButAMutedBrowsersPauseIsNot) {
  schedule_.set_quiet(true);
  EXPECT_EQ(count_heartbeats(50, 10), 10);
  count_heartbeats(3, 1);
  EXPECT_EQ(count_heartbeats(10, 0), 10);
  EXPECT_EQ(count_heartbeats(10, 0), 2);
}

TEST_F(HeartbeatScheduleTest, TwoMissingAudioPacketsAreReported) {
  schedule_.set_quiet(true);
  EXPECT_EQ(count_heartbeats(3, 1), 0);
  EXPECT_TRUE(schedule_.admit_heartbeat({45ms, Health::kGood}));
}

TEST_F(HeartbeatScheduleTest, ChangeOfHealthIsReportedAtOnce) {
  schedule_.set_quiet(true);
  EXPECT_EQ(count_heartbeats(1, 1), 0);
  EXPECT_EQ(count_heartbeats(1, 1, Health::kSlow), 1);
  EXPECT_EQ(count_heartbeats(4, 1, Health::kSlow), 0);
}

}  // namespace
}  // namespace listcast::gateway
