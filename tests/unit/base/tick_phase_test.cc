#include "base/tick_phase.h"

#include <gtest/gtest.h>

#include <map>

namespace listcast {
namespace {

TEST(TickPhaseTest, TaskKeepsItsIntervalWithoutAPhase) {
  EXPECT_EQ(TickPhase().get_next_time(TimePoint(5321ms), 1s), TimePoint(6321ms));
  EXPECT_FALSE(TickPhase().find_next_tick(TimePoint(5321ms), 1s));
}

TEST(TickPhaseTest, TaskReachesThePhaseWithoutALongerOrMuchShorterInterval) {
  const TickPhase phase(200);
  for (Duration start = 0ms; start < 1s; start += 7ms) {
    TimePoint time(start);
    for (int index = 0; index < 6; ++index) {
      const TimePoint now = time + 1ms;
      time = phase.get_next_time(now, 1s);
      ASSERT_LE(time - now, 1s);
      ASSERT_GE(time - now, 800ms);
    }
    ASSERT_EQ(phase.find_next_tick(time - 1ns, 1s), time);
  }
}

TEST(TickPhaseTest, ThreadsWithOtherFirstGroupsHaveOtherTicks) {
  EXPECT_NE(TickPhase(0, 1).find_next_tick({}, 100ms), TickPhase(0, 2).find_next_tick({}, 100ms));
}

TEST(TickPhaseTest, FewSessionsShareTheirTicksAndManyAreSpreadEvenly) {
  const auto count_largest_group = [](size_t session_count, Duration interval) {
    std::map<std::optional<TimePoint>, size_t> counts;
    size_t max_count = 0;
    for (size_t index = 0; index < session_count; ++index)
      max_count = std::max(max_count, ++counts[TickPhase(index).find_next_tick({}, interval)]);
    return max_count;
  };
  EXPECT_EQ(count_largest_group(32, 100ms), 32);
  EXPECT_EQ(count_largest_group(160, 100ms), 32);
  EXPECT_EQ(count_largest_group(160, 1s), 8);
  EXPECT_EQ(count_largest_group(1600, 100ms), 1600 / 5);
  EXPECT_EQ(count_largest_group(1600, 1s), 1600 / 50);
}

}  // namespace
}  // namespace listcast
