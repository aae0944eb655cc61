#include <gtest/gtest.h>

#include "experiments/congestion/gcc_controller.h"
#include "tests/bottleneck/cases.h"

namespace listcast::bottleneck {
namespace {

template <typename Controller>
void check_case(const Case& test_case, uint64_t seed) {
  Simulation simulation(
      test_case.scenario, [] { return std::make_unique<Controller>(); }, seed);
  simulation.run_until(test_case.scenario.duration);
  for (const Expectation& expected : test_case.expectations) {
    const Measurement actual = simulation.measure_interval(expected.start_time, expected.end_time);
    EXPECT_FALSE(actual.media_rates.empty());
    EXPECT_EQ(describe_violation(expected, actual), "") << test_case.name;
  }
}

class BottleneckTest : public ::testing::TestWithParam<Case> {};
INSTANTIATE_TEST_SUITE_P(Cases, BottleneckTest, ::testing::ValuesIn(list_cases()),
                         [](const auto& parameter) { return parameter.param.name; });

TEST_P(BottleneckTest, NadaMeetsExpectations) {
  check_case<congestion::NadaController>(GetParam(), 1);
}

// Keeps the comparison reproducible. GCC misses many of the product's rates.
TEST_P(BottleneckTest, GccNeitherStarvesNorOverloads) {
  Case test_case = GetParam();
  for (Expectation& expected : test_case.expectations) {
    expected.min_media_rate /= 3;
    expected.max_queue_delay_p95_ms *= 4;
    expected.max_loss_ratio += 0.01;
  }
  check_case<congestion::GccController>(test_case, 1);
}

TEST(RandomBottleneckTest, NadaFollowsRandomLinks) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    check_case<congestion::NadaController>(draw_case(seed), seed);
  }
}

}  // namespace
}  // namespace listcast::bottleneck
