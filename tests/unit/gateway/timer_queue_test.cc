#include "gateway/timer_queue.h"

#include <gtest/gtest.h>

#include <optional>

namespace listcast::gateway {
namespace {

class TimerQueueTest : public ::testing::Test {
 protected:
  TimerQueue::Timer::Callback make_callback(char name, Duration interval) {
    return [=, this](TimePoint now) {
      names_ += name;
      return now + interval;
    };
  }

  // Returns the names of the timers that have run.
  std::string run_round(Duration time) {
    queue_.start_round(TimePoint(time));
    while (queue_.run_next_timer(TimePoint(time))) {
    }
    return std::exchange(names_, {});
  }

  TimerQueue queue_;
  std::string names_;
};

TEST_F(TimerQueueTest, RunsWokenTimersOnceAndThenByDeadline) {
  TimerQueue::Timer slow(queue_, make_callback('s', 3s));
  TimerQueue::Timer fast(queue_, make_callback('f', 2s));
  EXPECT_EQ(queue_.get_next_deadline(), kNever);
  for (TimerQueue::Timer* timer : {&slow, &fast, &slow}) timer->wake();
  EXPECT_EQ(queue_.get_next_deadline(), TimePoint{});
  EXPECT_EQ(run_round(1s), "sf");
  EXPECT_EQ(queue_.get_next_deadline(), TimePoint(3s));
  EXPECT_EQ(run_round(2s), "");
  EXPECT_EQ(run_round(4s), "fs");
}

TEST_F(TimerQueueTest, PastDeadlineWaitsForTheNextRoundButAWakeDoesNot) {
  TimerQueue::Timer second(queue_, make_callback('b', -1s));
  TimerQueue::Timer first(queue_, [&](TimePoint) {
    second.wake();
    return kNever;
  });
  first.wake();
  EXPECT_EQ(run_round(5s), "b");
  EXPECT_EQ(run_round(5s), "b");
}

TEST_F(TimerQueueTest, DestroyedTimerNeverRuns) {
  std::optional<TimerQueue::Timer> timer(std::in_place, queue_, make_callback('a', 1s));
  timer->wake();
  EXPECT_EQ(run_round(1s), "a");
  timer->wake();
  timer.reset();
  EXPECT_EQ(run_round(9s), "");
  EXPECT_EQ(queue_.get_next_deadline(), kNever);
}

TEST(TickTest, SessionsKeepTheirPhasesAfterAStall) {
  const TimePoint first_tick = get_next_tick(TimePoint(1002ms), 100ms, {});
  const TimePoint second_tick = get_next_tick(TimePoint(1043ms), 100ms, {});
  EXPECT_EQ(get_next_tick(TimePoint(1420ms), 100ms, first_tick), TimePoint(1500ms));
  EXPECT_EQ(get_next_tick(TimePoint(1420ms), 100ms, second_tick), TimePoint(1440ms));
}

}  // namespace
}  // namespace listcast::gateway
