#include "relay/hold_policy.h"

#include <gtest/gtest.h>

namespace listcast::relay {
namespace {

Duration measure_tick(HoldPolicy& policy, size_t copies_per_millisecond) {
  policy.set_max_hold_time(6ms);
  for (TimePoint now{100s}; now < TimePoint{105s}; now += 1ms) {
    policy.count_copies(copies_per_millisecond);
    policy.update_load(now);
  }
  return policy.get_tick();
}

TEST(HoldPolicyTest, AddsNoDelayAtLowLoad) {
  HoldPolicy policy(nullptr);
  EXPECT_EQ(measure_tick(policy, 50), 0ns);
  EXPECT_EQ(policy.get_downlink_deadline(TimePoint{1s}, 0ns), TimePoint{1s});
}

TEST(HoldPolicyTest, FollowsTheLoadOfAllWorkersAndSharesOneBudget) {
  HoldPolicy policy([](double own_rate) { return 4 * own_rate; });
  EXPECT_EQ(measure_tick(policy, 50), 2ms);
  policy.set_thread_busy(true);
  EXPECT_EQ(policy.get_tick(), 1ms);
  // One tick passes before the read, and one in the previous relay.
  EXPECT_LE(policy.get_downlink_deadline(TimePoint{1s}, policy.get_read_delay()),
            TimePoint{1s + 4ms});
  policy.set_backlog_age(4ms);
  EXPECT_LE(policy.get_downlink_deadline(TimePoint{1s}, 0ns), TimePoint{1s + 2ms});
}

}  // namespace
}  // namespace listcast::relay
