#include "lab/check/intervals.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace listcast::lab::check {
namespace {

TEST(IntervalSetTest, MatchesBitSet) {
  std::mt19937 generator(1);
  IntervalSet set;
  std::bitset<64> expected;
  for (int step = 0; step < 5000; ++step) {
    const Interval interval{static_cast<int64_t>(generator() % 64),
                            static_cast<int64_t>(generator() % 64)};
    const bool is_added = generator() % 2 == 0;
    is_added ? set.add(interval) : set.subtract(interval);
    for (int64_t time = 0; time < 64; ++time) {
      if (interval.contains(time)) expected[time] = is_added;
      ASSERT_EQ(set.contains(time), expected[time]) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace listcast::lab::check
