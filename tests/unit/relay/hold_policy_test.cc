#include "relay/hold_policy.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace listcast::relay {
namespace {

constexpr Duration kBudget = 9ms;

void settle_utilization(HoldPolicy& policy, double utilization) {
  policy.set_max_hold_time(kBudget);
  for (int report = 0; report < 30; ++report) policy.set_utilization(utilization);
}

TEST(HoldPolicyTest, HoldsOnlyUnderLoadAndDoesNotUndoItsOwnSaving) {
  HoldPolicy policy;
  settle_utilization(policy, 0.2);
  EXPECT_EQ(policy.get_tick(), 0ns);
  EXPECT_EQ(policy.get_downlink_deadline(TimePoint{1s}, 0ns), TimePoint{1s});
  for (const auto& [utilization, tick] :
       {std::pair{0.3, 2250us}, {0.14, 2250us}, {0.9, 1500us}, {0.05, 0us}}) {
    settle_utilization(policy, utilization);
    EXPECT_EQ(policy.get_tick(), tick) << utilization;
  }
}

TEST(HoldPolicyTest, LightThreadTicksOnlyOnABusyHostAndHoldsNoLonger) {
  HoldPolicy policy;
  policy.set_max_hold_time(kBudget);
  for (const auto& [host_utilization, tick] :
       {std::pair{0.4, 0us}, {0.6, 3000us}, {0.8, 4500us}, {1.0, 9000us}, {0.0, 0us}}) {
    for (int report = 0; report < 30; ++report) policy.set_utilization(0.03, host_utilization);
    EXPECT_EQ(policy.get_tick(), tick) << host_utilization;
    EXPECT_EQ(policy.get_downlink_deadline(TimePoint{1s}, 0ns), TimePoint{1s});
  }
  for (int report = 0; report < 30; ++report) policy.set_utilization(0.5, 1);
  EXPECT_EQ(policy.get_tick(), 2250us);
}

TEST(HoldPolicyTest, RelaysShareOneBudget) {
  HoldPolicy policy;
  settle_utilization(policy, 0.5);
  EXPECT_EQ(policy.get_downlink_deadline(TimePoint{1s}, 2ms) + 2ms,
            policy.get_downlink_deadline(TimePoint{1s}, 0ms));
}

TEST(HoldPolicyTest, AboutOnePercentOfPacketsExceedTheBudgetHoweverLateTheRoundsAre) {
  for (const Duration max_lateness : {100us, 1000us, 2500us}) {
    HoldPolicy policy;
    settle_utilization(policy, 0.9);
    SeededRandom random(1);
    TimePoint now{100s};
    TimePoint arrival_time = now;
    double packet_count = 0;
    double late_count = 0;
    for (int round = 0; round < 20'000; ++round) {
      now += policy.get_tick() + random.draw_duration(0ns, max_lateness);
      for (; policy.get_downlink_deadline(arrival_time, 0ns) <= now; arrival_time += 50us) {
        ++packet_count;
        if (now > arrival_time + kBudget) ++late_count;
      }
      policy.begin_round(now);
    }
    EXPECT_NEAR(late_count / packet_count, 0.01, 0.003) << max_lateness.count();
  }
}

}  // namespace
}  // namespace listcast::relay
