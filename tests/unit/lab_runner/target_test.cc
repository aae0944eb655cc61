#include <gmock/gmock.h>

#include "lab/timeline/churn_phases.h"
#include "lab/timeline/link_rules.h"
#include "reference_scenario.h"

namespace listcast::lab {
namespace {

using ::testing::ElementsAre;

class TargetTest : public ::testing::Test, public TrafficView {
 public:
  RecentTraffic get_recent_traffic() const override {
    return {{10, 30, 0, 20, 0, 0, 1, 5, 2}, {{{0, 2}, 7}, {{1, 3}, 9}}};
  }
  std::optional<EndpointIndex> find_attachment(uint32_t participant) const override {
    return participant % 6;
  }

  const Scenario scenario = load_reference_scenario();
  const ClusterLayout layout = create_cluster_layout(scenario, {}, 0x7f400000, 1000);
  Population population{scenario};
  TargetResolver resolver{scenario, layout, population, *this};
};

TEST_F(TargetTest, SelectsRelaysByLoad) {
  Target target{.type = TargetType::kRelay, .alias = "a", .site = 0, .select = Selection::kBusiest};
  EXPECT_THAT(resolver.resolve_target(target).nodes, ElementsAre(1));
  EXPECT_THAT(resolver.resolve_target({.reference = "a"}).nodes, ElementsAre(1));
  target.alias.clear();
  target.excluding = {"a"};
  EXPECT_THAT(resolver.resolve_target(target).nodes, ElementsAre(0));
  resolver.stopped_nodes.insert(0);
  EXPECT_THROW(resolver.resolve_target(target), StepError);

  target = {.type = TargetType::kRelay, .site = 1, .select = Selection::kLeastBusyActive};
  EXPECT_THAT(resolver.resolve_target(target).nodes, ElementsAre(3));
  target.site = 2;
  EXPECT_THROW(resolver.resolve_target(target), StepError);
}

TEST_F(TargetTest, SelectsLinks) {
  Target target{.type = TargetType::kRelayLink, .select = Selection::kBusiest, .to_site = 1};
  EXPECT_THAT(resolver.resolve_target(target).links, ElementsAre(Link(1, 3)));
  target.select = Selection::kLeastBusyActive;
  EXPECT_THAT(resolver.resolve_target(target).links, ElementsAre(Link(0, 2)));
  target.type = TargetType::kSiteLink;
  EXPECT_EQ(resolver.resolve_target(target).links.size(), 4);
}

TEST_F(TargetTest, ALeaderOnBothSidesStaysOnSideB) {
  const ResolvedTarget all =
      resolver.resolve_target({.type = TargetType::kDirectoryReplicas, .sites = {0, 1, 2}});
  const ResolvedTarget leader = resolver.resolve_target(
      {.type = TargetType::kDirectoryReplicas, .select = Selection::kLeader});
  const ResolvedTarget site = resolver.resolve_target({.type = TargetType::kSite, .site = 1});
  EXPECT_THAT(separate_sides({all}, {leader}).first.nodes, ElementsAre(6, 8));
  EXPECT_THAT(separate_sides({all}, {leader}).second.nodes, ElementsAre(7));
  EXPECT_THAT(separate_sides({all}, {site}).second.nodes, ElementsAre(2, 3));
}

TEST_F(TargetTest, FiltersParticipants) {
  // The scenario defines the alias "killed" as the busiest relay of site 0.
  const std::vector<uint32_t> chosen = resolver
                                           .resolve_target({.type = TargetType::kParticipants,
                                                            .alias = "chosen",
                                                            .site = 2,
                                                            .count = 5,
                                                            .attached_to = "killed"})
                                           .participants;
  ASSERT_EQ(chosen.size(), 5);
  std::set<uint32_t> expected_peers;
  for (const uint32_t participant : chosen) {
    const PlannedParticipant& plan = population.get_workload().get_participants()[participant];
    EXPECT_EQ(plan.site, 2);
    EXPECT_EQ(participant % 6, 1);
    for (const uint32_t member : population.calls[plan.call].members) expected_peers.insert(member);
  }
  for (const uint32_t participant : chosen) expected_peers.erase(participant);
  EXPECT_THAT(resolver.resolve_target({.type = TargetType::kParticipants, .peers_of = "chosen"})
                  .participants,
              ::testing::UnorderedElementsAreArray(expected_peers));
}

TEST(ChurnArrivalsTest, WholeCallRatesCountParticipants) {
  Scenario scenario = load_reference_scenario();
  scenario.churn_phases = {{.from_s = 10, .to_s = 20, .joins_per_s = 1000}};
  EXPECT_NEAR(draw_churn_arrivals(scenario).size(), 10'000, 300);
  scenario.churn_phases[0].whole_calls = true;
  EXPECT_NEAR(draw_churn_arrivals(scenario).size(), 2000, 150);
  for (const ChurnArrival& arrival : draw_churn_arrivals(scenario)) {
    ASSERT_TRUE(arrival.time_s >= 10 && arrival.time_s < 20);
  }
}

}  // namespace
}  // namespace listcast::lab
