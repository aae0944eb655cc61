// Attribution on the real relay, link and client cores.
#include <gmock/gmock.h>

#include "tests/sim/faults.h"
#include "tests/sim/simulation.h"

namespace listcast::sim {
namespace {

// Applies `rule` to all relay and home links for 20 s, while members join and leave. Returns the
// number of loss verdicts raised.
size_t count_loss_verdicts(uint64_t seed, const NetworkRule& rule) {
  size_t verdict_count = 0;
  const auto edit_plan = [](Plan& plan) {
    plan.profile = Profile::kMixedFaults;
    plan.time_scale = 1;
    plan.mean_request_interval = 5s;
    plan.set_fault_end(25s);
  };
  const auto schedule_faults = [&](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] {
      Processes processes = list_processes(cluster.relays);
      std::ranges::copy(list_processes(cluster.clients), std::back_inserter(processes));
      faults.disturb_network(list_processes(cluster.relays), processes, rule, 20s);
    });
    cluster.world.schedule_at(25s, [&] {
      for (const RelayProcess& relay : cluster.relays) {
        for (const auto& verdict : relay.get_telemetry().take_snapshot({}, {}).verdicts) {
          verdict_count += verdict.key.kind == telemetry::VerdictKind::kLoss ? 1 : 0;
        }
      }
    });
  };
  EXPECT_THAT(
      run_simulation({.seed = seed, .edit_plan = edit_plan, .schedule_faults = schedule_faults})
          .failures,
      testing::IsEmpty());
  return verdict_count;
}

TEST(AttributionTest, BlamesNothingForDuplicationOrReordering) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(count_loss_verdicts(
                  seed, {.duplication_chance = 0.3, .delay_chance = 0.2, .max_delay = 200ms}),
              0)
        << "seed " << seed;
  }
}

TEST(AttributionTest, DuplicationDoesNotHideLoss) {
  EXPECT_GT(count_loss_verdicts(1, {.loss_chance = 0.02, .duplication_chance = 0.3}), 0);
}

}  // namespace
}  // namespace listcast::sim
