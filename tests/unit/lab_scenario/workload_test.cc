#include "lab/scenario/workload.h"

#include <gmock/gmock.h>

#include <set>

namespace listcast::lab {
namespace {

using testing::ElementsAre;

TEST(WorkloadTest, ApportionsByLargestRemainderWithTiesToSmallerValue) {
  EXPECT_THAT(apportion_values({{3, 0.5}, {4, 0.5}}, 3), ElementsAre(3, 3, 4));
  EXPECT_THAT(apportion_values({{3, 0.1}, {4, 0.3}, {5, 0.6}}, 5), ElementsAre(3, 4, 5, 5, 5));
  EXPECT_THAT(apportion_values({{3, 0.2}, {4, 0.8}}, 1), ElementsAre(4));
}

TEST(WorkloadTest, FollowsGroupSettings) {
  const Scenario scenario = load_scenario(EVERY_KEY_PATH);
  Workload workload(scenario);
  EXPECT_EQ(workload.get_participants().size(), 200U * 3 + 200 * 10 + 24);
  std::set<std::string> names;
  size_t slow_count = 0;
  size_t global_count = 0;
  size_t remote_count = 0;
  for (const PlannedCall& call : workload.get_calls()) {
    EXPECT_TRUE(names.insert(call.name).second);
    EXPECT_EQ(std::stoull(call.name) % scenario.calls[call.group].identifier_stride, 0U);
    for (const uint32_t index : call.participants) {
      const PlannedParticipant& participant = workload.get_participants()[index];
      slow_count += participant.home_link_class;
      EXPECT_EQ(participant.frame_phase == 0, call.group == 1);
      if (call.locality == SiteLocality::kGlobal) {
        ++global_count;
        remote_count += participant.site != call.home_site;
      } else if (call.locality == SiteLocality::kSameRegion) {
        EXPECT_EQ(scenario.sites[participant.site].region, scenario.sites[call.home_site].region);
      } else {
        EXPECT_EQ(participant.site, call.home_site);
      }
    }
  }
  EXPECT_EQ(slow_count, 6U);
  // Half are drawn by weight, and two such draws differ with probability 1 - 0.44.
  EXPECT_NEAR(static_cast<double>(remote_count) / global_count, 0.28, 0.06);
  const uint32_t added_call = workload.add_call(1);
  EXPECT_EQ(workload.get_calls()[added_call].participants.size(), 12U);
}

TEST(WorkloadTest, DependsOnlyOnSeed) {
  Scenario scenario = load_scenario(EVERY_KEY_PATH);
  const auto get_draws = [&] {
    const Workload workload(scenario);
    std::vector<std::tuple<uint32_t, size_t, uint64_t>> draws;
    for (const PlannedParticipant& participant : workload.get_participants()) {
      draws.emplace_back(participant.call, participant.site, participant.seed);
    }
    return draws;
  };
  const auto first_draws = get_draws();
  EXPECT_EQ(get_draws(), first_draws);
  ++scenario.seed;
  EXPECT_NE(get_draws(), first_draws);
}

}  // namespace
}  // namespace listcast::lab
