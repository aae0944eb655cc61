// Runs every fuzz target on its seeds and on seeded mutations of them, without libFuzzer.
#include <gtest/gtest.h>

#include <random>

#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

TEST(FuzzTargetTest, SurvivesMutatedSeeds) {
  std::mt19937 generator(1);
  ASSERT_FALSE(get_targets().empty());
  for (const auto& entry : get_targets()) {
    const FuzzTarget& target = entry.second;
    const std::vector<Bytes> seeds = target.make_seeds();
    ASSERT_FALSE(seeds.empty()) << entry.first;
    const size_t run_count = entry.first == "cluster" ? 4 : 500;
    for (size_t run = 0; run < run_count; ++run) {
      Bytes input = seeds[run % seeds.size()];
      for (size_t count = run / seeds.size() % 4; count > 0 && !input.empty(); --count) {
        input[generator() % input.size()] = generator();
        if (generator() % 8 == 0) input.resize(generator() % input.size());
      }
      EXPECT_NO_THROW(target.run_input(input)) << entry.first << ", run " << run;
    }
  }
}

}  // namespace
}  // namespace listcast::fuzz
