#include "link/loss_counter.h"

#include <gtest/gtest.h>

namespace listcast::link {
namespace {

TEST(LossCounterTest, DatagramsThatArriveAfterTheirGapHasSettledHideNoLaterLoss) {
  LossCounter loss_counter;
  DirectionCounters counters;
  TimePoint now;
  const auto receive_range = [&](uint64_t begin, uint64_t end) {
    for (uint64_t counter = begin; counter < end; ++counter)
      loss_counter.count_datagram(now += 20ms, counter, counters);
  };
  receive_range(50, 150);
  receive_range(0, 50);
  ASSERT_EQ(counters.lost_count, 50);
  receive_range(160, 260);
  EXPECT_EQ(counters.lost_count, 60);
}

}  // namespace
}  // namespace listcast::link
