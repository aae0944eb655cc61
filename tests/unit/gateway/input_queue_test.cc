#include "gateway/input_queue.h"

#include <gtest/gtest.h>

namespace listcast::gateway {
namespace {

constexpr std::array<uint8_t, 2> kMedia{0x80, 96};
constexpr std::array<uint8_t, 2> kNack{0x81, 205};

class InputQueueTest : public ::testing::Test {
 protected:
  InputQueueTest() { queue_.set_has_local_receivers(true); }

  // Returns how many datagrams the rest of the round has handled.
  size_t finish_round(Duration time) {
    while (timers_.run_next_timer(TimePoint(time))) {
    }
    return std::exchange(handled_count_, 0);
  }
  size_t run_round(Duration time) {
    timers_.start_round(TimePoint(time));
    return finish_round(time);
  }

  TimerQueue timers_;
  HoldPolicy policy_;
  size_t handled_count_ = 0;
  InputQueue queue_{timers_, policy_, [this](TimePoint, const DatagramList& datagrams) {
                      handled_count_ += datagrams.get_count();
                    }};
};

TEST_F(InputQueueTest, OldestDatagramSetsTheDeadlineOfAll) {
  queue_.add_datagram(TimePoint(10ms), {}, kMedia);
  queue_.add_datagram(TimePoint(14ms), {}, kMedia);
  EXPECT_EQ(run_round(15ms), 0);
  EXPECT_EQ(run_round(16ms), 2);
}

TEST_F(InputQueueTest, HoldLeavesRoomForALongRoundOfARemoteReceiver) {
  policy_.set_load({.recent_utilization = {.total = 0.3}}, false);
  const auto measure_hold = [&](Duration arrival_time) {
    queue_.add_datagram(TimePoint(arrival_time), {}, kMedia);
    const Duration deadline = timers_.get_next_deadline().time_since_epoch();
    EXPECT_EQ(run_round(deadline), 1);
    return deadline - arrival_time;
  };
  EXPECT_EQ(measure_hold(10ms), 6ms);
  queue_.set_has_remote_receivers(true);
  EXPECT_EQ(measure_hold(20ms), 4ms);
  EXPECT_EQ(measure_hold(31ms), 5ms);
  policy_.request_short_rounds(TimePoint(40ms));
  EXPECT_EQ(measure_hold(40ms), 6ms);
}

TEST_F(InputQueueTest, NackEndsTheHold) {
  queue_.add_datagram(TimePoint(10ms), {}, kMedia);
  queue_.add_datagram(TimePoint(11ms), {}, kNack);
  EXPECT_EQ(run_round(11ms), 2);
}

TEST_F(InputQueueTest, CallWithoutLocalReceiversIsNotHeld) {
  queue_.set_has_local_receivers(false);
  queue_.add_datagram(TimePoint(10ms), {}, kMedia);
  EXPECT_EQ(run_round(10ms), 1);
}

class FrameHoldTest : public InputQueueTest {
 protected:
  FrameHoldTest() { queue_.set_has_local_receivers(false); }

  void add_video(Duration time, bool is_end_of_frame = false) {
    Bytes packet(1200, 0x80);
    packet[1] = is_end_of_frame ? 0x80 | 96 : 96;
    queue_.add_datagram(TimePoint(time), {}, packet);
  }
};

TEST_F(FrameHoldTest, PacketsWaitForTheEndOfTheirFrame) {
  add_video(10ms);
  add_video(11ms);
  EXPECT_EQ(run_round(11ms), 0);
  add_video(12ms, /*is_end_of_frame=*/true);
  EXPECT_EQ(queue_.get_held_time(TimePoint(12'500us)), 2500us);
  EXPECT_EQ(run_round(12'500us), 3);
  EXPECT_EQ(queue_.get_held_time(TimePoint(13ms)), 0ns);
}

TEST_F(FrameHoldTest, HeldTimeIncludesTheExcessOfALongRound) {
  policy_.set_load({.recent_utilization = {.total = 0.3}}, false);
  add_video(10ms);
  EXPECT_EQ(queue_.get_held_time(TimePoint(12ms)), 3ms);
}

TEST_F(FrameHoldTest, AudioEndsTheHold) {
  add_video(10ms);
  queue_.add_datagram(TimePoint(11ms), {}, kMedia);
  EXPECT_EQ(run_round(11ms), 2);
}

TEST_F(FrameHoldTest, IncompleteFrameWaitsAtMostFourMilliseconds) {
  add_video(10ms);
  EXPECT_EQ(run_round(13ms), 0);
  EXPECT_EQ(run_round(14ms), 1);
}

TEST_F(FrameHoldTest, PacketWaitsOnlyIfTheNextIsExpectedInTime) {
  add_video(10ms);
  add_video(12'500us);
  EXPECT_EQ(run_round(12'500us), 2);
  add_video(18ms);
  EXPECT_EQ(run_round(18ms), 1);
  add_video(24ms, /*is_end_of_frame=*/true);
  EXPECT_EQ(run_round(24ms), 1);
  add_video(40ms);
  EXPECT_EQ(run_round(40ms), 1);
}

TEST_F(FrameHoldTest, IdleThreadHoldsNoFrame) {
  policy_.set_load({.recent_utilization = {.total = 0.02}}, false);
  add_video(10'300us);
  EXPECT_EQ(run_round(10'300us), 1);
}

TEST_F(InputQueueTest, DatagramJoinsAPendingTurnButStartsNoneWithinARound) {
  queue_.add_datagram(TimePoint(10ms), {}, kMedia);
  timers_.start_round(TimePoint(16ms));
  queue_.add_datagram(TimePoint(17ms), {}, kMedia);
  EXPECT_EQ(finish_round(18ms), 2);
  queue_.add_datagram(TimePoint(18ms), {}, kNack);
  EXPECT_EQ(finish_round(19ms), 0);
  EXPECT_EQ(run_round(19ms), 1);
}

TEST_F(InputQueueTest, LateTurnsShortenTheHoldWhileTheyLast) {
  Duration time = 1s;
  // Every tenth turn is late.
  const auto run_turns = [&](Duration lateness) {
    for (int index = 0; index < 10'000; ++index, time += 20ms) {
      queue_.add_datagram(TimePoint(time), {}, kMedia);
      const Duration deadline = timers_.get_next_deadline().time_since_epoch();
      ASSERT_EQ(run_round(deadline + (index % 10 == 0 ? lateness : 0ms)), 1);
    }
  };
  run_turns(5ms);
  EXPECT_NEAR(to_milliseconds(policy_.get_duration()), 4, 0.1);
  run_turns(12ms);
  EXPECT_NEAR(to_milliseconds(policy_.get_duration()), 3, 0.1);
  run_turns(1ms);
  EXPECT_EQ(policy_.get_duration(), 6ms);
}

TEST(HoldPolicyTest, RoundsGatherInputOnlyUnderLoadAndLessOfItNearTheCapacity) {
  const auto get_interval = [](double utilization) {
    HoldPolicy policy;
    policy.set_load({.recent_utilization = {.total = utilization}}, false);
    return policy.get_round_interval(TimePoint(1s));
  };
  EXPECT_EQ(get_interval(0.02), 0ns);
  EXPECT_EQ(get_interval(0.06), 1ms);
  EXPECT_EQ(get_interval(0.3), 2ms);
  EXPECT_EQ(get_interval(0.5), 1ms);
  EXPECT_EQ(get_interval(0.8), 500us);
}

TEST(HoldPolicyTest, RoundsAreShortAfterARequest) {
  HoldPolicy policy;
  policy.set_load({.recent_utilization = {.total = 0.3}}, false);
  policy.request_short_rounds(TimePoint(1s));
  EXPECT_EQ(policy.get_round_interval(TimePoint(1200ms)), 1ms);
  EXPECT_EQ(policy.get_round_interval(TimePoint(1300ms)), 2ms);
}

TEST(HoldPolicyTest, HoldEndsAtTheLastRoundWithinItsDuration) {
  HoldPolicy policy;
  policy.set_load({.recent_utilization = {.total = 0.3}}, false);
  EXPECT_EQ(policy.get_deadline(TimePoint(11'900us), 6ms), TimePoint(16ms));
  EXPECT_EQ(policy.get_deadline(TimePoint(12ms), 6ms), TimePoint(18ms));
  policy.request_short_rounds(TimePoint(11ms));
  EXPECT_EQ(policy.get_deadline(TimePoint(11'900us), 6ms), TimePoint(17ms));
}

TEST(HoldPolicyTest, GrowsWithTheNeedForProcessorTime) {
  const auto select_duration = [](double utilization, bool is_shedding) {
    HoldPolicy policy;
    policy.set_load({.recent_utilization = {.total = utilization}}, is_shedding);
    return policy.get_duration();
  };
  EXPECT_EQ(select_duration(0.04, false), 0ms);
  EXPECT_EQ(select_duration(0.2, false), 6ms);
  EXPECT_EQ(select_duration(1, false), 6ms);
  EXPECT_EQ(select_duration(0.5, true), 16ms);
}

}  // namespace
}  // namespace listcast::gateway
