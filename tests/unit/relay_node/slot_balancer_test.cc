#include "node/slot_balancer.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace listcast::node {
namespace {

// Threads whose utilization is the demand of their slots, with 10% of noise.
class SlotBalancerTest : public testing::Test {
 protected:
  static constexpr size_t kThreadCount = 8;

  // Every twentieth call is as heavy as sixteen others.
  void set_random_calls(double total_demand) {
    demands = {};
    for (size_t index = 0; total_demand > 0; ++index) {
      const double demand = index % 20 == 0 ? 0.08 : 0.005;
      demands[random.draw_below(demands.size())] += demand;
      total_demand -= demand;
    }
  }

  double get_demand(size_t thread) const {
    double demand = 0;
    for (size_t slot = 0; slot < demands.size(); ++slot) {
      if (balancer.get_owners()[slot] == thread) demand += demands[slot];
    }
    return demand;
  }

  double get_max_demand() const {
    double demand = 0;
    for (size_t thread = 0; thread < kThreadCount; ++thread) {
      demand = std::max(demand, get_demand(thread));
    }
    return demand;
  }

  size_t count_threads() const {
    return std::set(balancer.get_owners().begin(), balancer.get_owners().end()).size();
  }

  // Returns the number of moves.
  int run_for(Duration duration) {
    SlotWork work{};
    std::ranges::transform(demands, work.begin(), [](double demand) { return demand * 1e5; });
    int move_count = 0;
    for (const TimePoint end = now + duration; now < end; now += SlotBalancer::kReportInterval) {
      for (size_t thread = started_count; thread-- > 0;) {
        const double noise = 0.9 + 0.002 * static_cast<double>(random.draw_below(101));
        const double demand = get_demand(thread) * noise;
        const ThreadLoad load{std::min(cpu_share, demand), demand >= 0.97 * cpu_share,
                              is_shedding || demand > cpu_share,
                              reports_demand && demand > cpu_share ? demand : 0};
        for (const SlotMove& move : balancer.report_load(now, thread, load, work)) {
          EXPECT_FALSE(move.slots[relay::kControlSlot]);
          EXPECT_LE(move.target, started_count);
          started_count = std::max(started_count, move.target + 1);
          balancer.apply_move(now, move);
          ++move_count;
        }
      }
    }
    return move_count;
  }

  SeededRandom random{1};
  TimePoint now{100s};
  std::array<double, relay::kSlotCount> demands{};
  // The fraction of a CPU that the host grants each thread.
  double cpu_share = 1;
  bool is_shedding = false;
  bool reports_demand = false;
  size_t started_count = 1;
  SlotBalancer balancer{kThreadCount};
};

TEST_F(SlotBalancerTest, UsesOneThreadUntilItIsBusyAndReturnsToIt) {
  set_random_calls(0.65);
  EXPECT_EQ(run_for(60s), 0);
  set_random_calls(2);
  run_for(10s);
  EXPECT_LE(count_threads(), 5);
  EXPECT_LT(get_max_demand(), 0.8);
  EXPECT_LE(run_for(60s), 2);
  set_random_calls(0.4);
  run_for(10s);
  EXPECT_EQ(count_threads(), 1);
}

TEST_F(SlotBalancerTest, KeepsItsThreadsWhileSheddingMakesThemLookIdle) {
  set_random_calls(2);
  run_for(10s);
  is_shedding = true;
  set_random_calls(0.4);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(SlotBalancerTest, SpreadsASuddenLoadOverAllThreads) {
  run_for(1s);
  set_random_calls(0.85 * kThreadCount);
  run_for(1s);
  EXPECT_LT(get_max_demand(), 1);
  run_for(3s);
  EXPECT_LT(get_max_demand(), 0.92);
  EXPECT_LE(run_for(60s), 120);
}

TEST_F(SlotBalancerTest, GivesAJumpTheThreadsThatItNeedsInOneReport) {
  reports_demand = true;
  for (const double demand : {1.8, 3.0, 4.5, 6.0}) {
    SCOPED_TRACE(demand);
    set_random_calls(0.3);
    run_for(30s);
    ASSERT_EQ(count_threads(), 1);
    set_random_calls(demand);
    run_for(SlotBalancer::kReportInterval);
    EXPECT_LT(get_max_demand(), 0.95);
    EXPECT_LE(count_threads(), demand / 0.75 + 2);
  }
}

// Within 20 ms, only some members of each call have sent a frame.
TEST_F(SlotBalancerTest, SplitsAJumpEvenlyAfterOneShortReport) {
  SlotWork work{};
  for (size_t slot = 0; slot < demands.size(); ++slot) {
    if (slot == relay::kControlSlot) continue;
    demands[slot] = 2.9 / static_cast<double>(demands.size());
    work[slot] = 100 * random.draw_below(5);
  }
  for (const SlotMove& move : balancer.report_load(now, 0, {1, true, true, 2.9}, work))
    balancer.apply_move(now, move);
  EXPECT_EQ(count_threads(), 4);
  EXPECT_LT(get_max_demand(), 0.78);
}

TEST_F(SlotBalancerTest, SharesTheUnusedThreadsBetweenTwoThreadsThatJump) {
  demands.fill(1.1 / static_cast<double>(demands.size()));
  run_for(5s);
  ASSERT_EQ(count_threads(), 2);
  for (double& demand : demands) demand *= 6.4 / 1.1;
  SlotWork work{};
  std::ranges::transform(demands, work.begin(), [](double demand) { return demand * 1e5; });
  for (const size_t thread : {0, 1}) {
    for (const SlotMove& move : balancer.report_load(now, thread, {1, true, true, 7}, work))
      balancer.apply_move(now, move);
  }
  EXPECT_EQ(count_threads(), kThreadCount);
  EXPECT_LT(get_max_demand(), 1);
}

// Page faults and locks make a thread sleep while it falls behind.
TEST_F(SlotBalancerTest, MovesNoSlotsToAThreadThatIsBehind) {
  balancer.set_thread_limit(2);
  set_random_calls(1.1);
  run_for(5s);
  ASSERT_EQ(count_threads(), 2);
  SlotWork work;
  work.fill(100);
  balancer.report_load(now, 1, {0.5, true, true, 2}, work);
  EXPECT_TRUE(balancer.report_load(now, 0, {1, true, true, 2}, work).empty());
  balancer.report_load(now += 50ms, 1, {0.5}, work);
  EXPECT_EQ(balancer.report_load(now, 0, {1, true, true, 2}, work).size(), 1);
}

TEST(EstimateDemandTest, IsTheCostOfTheArrivalsWhateverShareWasForwarded) {
  // The arrivals of 30 ms need 90 ms, of which reading takes 30.
  EXPECT_NEAR(estimate_demand(90ms, 30ms, 1), 3, 0.01);
  EXPECT_NEAR(estimate_demand(45ms, 30ms, 4), 3, 0.01);
  // A half busy thread has waited 100 ms for a CPU, and has then only read.
  EXPECT_NEAR(estimate_demand(17ms, 100ms, 1000), 0.5, 0.02);
}

TEST_F(SlotBalancerTest, ThreadsThatWorkOffABacklogExchangeNoSlots) {
  SlotWork work;
  work.fill(100);
  const auto report_backlog = [&](size_t thread, double demand) {
    return balancer.report_load(now += 2ms, thread, {1, true, true, demand}, work);
  };
  for (const SlotMove& move : report_backlog(0, 16)) balancer.apply_move(now, move);
  ASSERT_EQ(count_threads(), kThreadCount);
  for (size_t index = 1; index < 50; ++index)
    ASSERT_TRUE(report_backlog(index % kThreadCount, index % 3 == 0 ? 16 : 2).empty()) << index;
}

TEST_F(SlotBalancerTest, UsesAThreadAsSoonAsItHasRoom) {
  set_random_calls(0.9 * kThreadCount);
  run_for(5s);
  for (size_t slot = 0; slot < demands.size(); ++slot) {
    if (balancer.get_owners()[slot] == 0) demands[slot] *= 0.3;
    if (balancer.get_owners()[slot] == 1) demands[slot] *= 1.5;
  }
  run_for(150ms);
  EXPECT_LT(get_max_demand(), 1);
}

TEST_F(SlotBalancerTest, KeepsItsThreadsAndReportsItselfAsFullWhileItIsStarved) {
  set_random_calls(2);
  run_for(10s);
  EXPECT_NEAR(balancer.get_relay_utilization(kThreadCount), 0.25, 0.05);
  cpu_share = 0.1;
  for (const bool has_idle_cpu : {false, true}) {
    balancer.set_has_idle_cpu(has_idle_cpu);
    EXPECT_EQ(run_for(5s), 0);
    EXPECT_EQ(balancer.get_relay_utilization(kThreadCount), 1);
  }
  cpu_share = 1;
  run_for(100ms);
  EXPECT_NEAR(balancer.get_relay_utilization(kThreadCount), 0.25, 0.05);
}

TEST_F(SlotBalancerTest, ThreadThatWaitsForACpuButKeepsUpIsNotFull) {
  balancer.report_load(now, 0, {.utilization = 0.4, .is_saturated = true}, {});
  EXPECT_DOUBLE_EQ(balancer.get_relay_utilization(kThreadCount), 0.05);
}

TEST_F(SlotBalancerTest, SpreadsABacklogOnlyIfACpuIsIdle) {
  cpu_share = 0.7;
  set_random_calls(0.9);
  EXPECT_EQ(run_for(5s), 0);
  balancer.set_has_idle_cpu(true);
  run_for(200ms);
  EXPECT_EQ(count_threads(), 2);
}

TEST_F(SlotBalancerTest, SeparatesCallsWhoseSlotsAreCongruent) {
  for (size_t slot = 0; slot < demands.size(); slot += 32) demands[slot] = 0.3;
  run_for(1s);
  EXPECT_LT(get_max_demand(), 0.7);
}

TEST_F(SlotBalancerTest, IsolatesASlotThatSaturatesAThreadAndThenRests) {
  set_random_calls(0.3);
  demands[9] = 1.5;
  run_for(3s);
  EXPECT_LT(get_max_demand(), 1.52);
  EXPECT_EQ(run_for(10s), 0);
}

}  // namespace
}  // namespace listcast::node
