#include "relay/round_budget.h"

#include <gtest/gtest.h>

namespace listcast::relay {
namespace {

// Runs rounds with unlimited video on a thread that takes `copy_time` per copy and 2 ms per round.
// Returns the duration of the last.
Duration run_rounds(RoundBudget& budget, int round_count, Duration copy_time, bool is_behind) {
  Duration duration{};
  for (int round = 0; round < round_count; ++round) {
    for (duration = 2ms; budget.has_room(); duration += copy_time) budget.count_copies(1);
    budget.begin_round(is_behind);
    budget.set_backlog({.age = duration});
  }
  return duration;
}

TEST(RoundBudgetTest, FitsItsRoundsToAnyProcessorWithinSevenRounds) {
  RoundBudget budget;
  for (const Duration copy_time : {2us, 500us, 40us, 2us}) {
    const Duration duration = run_rounds(budget, 7, copy_time, true);
    EXPECT_GT(duration, 20ms) << copy_time / 1us;
    EXPECT_LT(duration, 26ms) << copy_time / 1us;
  }
}

TEST(RoundBudgetTest, KeepsRoundsShortDuringABurst) {
  RoundBudget budget;
  EXPECT_EQ(run_rounds(budget, 10, 2us, /*is_behind=*/false), 6ms);
}

}  // namespace
}  // namespace listcast::relay
