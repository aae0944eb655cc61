#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using enum Metric;
using history::Hop;
using history::HopKind;

class AttributionMetricsTest : public RecordedRun {
 protected:
  AttributionMetricsTest() { events.add_event(history::VerdictPoll{}); }

  void add_drops(const Hop& hop, int64_t from_s, int64_t to_s, uint64_t drops_per_thousand) {
    for (int64_t second = from_s; second < to_s; ++second) {
      events.add_event(history::HopSample{(second + 1) * kSecond, second * kSecond, hop, 1000,
                                          drops_per_thousand});
    }
  }

  size_t add_loss(const Hop& hop, uint64_t drops_per_thousand) {
    add_drops(hop, 5, 30, drops_per_thousand);
    return add_fault(5, {.action = FaultAction::kLinkLoss}, {.hops = {hop}});
  }

  void add_verdict(int64_t time_s, const Hop& hop, bool is_loss = true) {
    events.add_event(history::Verdict{time_s * kSecond, hop, is_loss});
  }

  const Hop link{HopKind::kRelayLink, 0, "r0", "r1"};
  const Hop reverse_link{HopKind::kRelayLink, 0, "r1", "r0"};
  const Hop relay{HopKind::kRelay, 0, "r1"};
};

TEST_F(AttributionMetricsTest, NeedsRightHopAndDirection) {
  const Filter filter{.faults = {add_loss(link, 20)}};
  add_verdict(6, reverse_link);
  add_verdict(7, link, false);
  EXPECT_TRUE(std::isinf(measure_metric(kAttributionDelayMaxS, {}, filter)));
  add_verdict(9, link);
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS, {}, filter), 4);
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS), 4);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
}

TEST_F(AttributionMetricsTest, AcceptsUnreachableForLinkThatDropsEverything) {
  add_loss(link, 1000);
  add_verdict(7, link, false);
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS), 2);
}

TEST_F(AttributionMetricsTest, JudgesEveryKindOfVerdict) {
  add_loss(link, 1000);
  add_verdict(7, link, false);
  events.add_event(history::CapacityVerdict{7 * kSecond, link});
  EXPECT_EQ(measure_metric(kFalseVerdictCount), 0);
  for (const int64_t time_s : {7, 8}) {
    add_verdict(time_s, {HopKind::kUplink, 1}, false);
    events.add_event(history::CapacityVerdict{time_s * kSecond, relay});
    events.add_event(
        history::CapacityVerdict{time_s * kSecond, {HopKind::kRelayLink, 0, "r1", "r2"}});
  }
  EXPECT_EQ(measure_metric(kFalseVerdictCount), 3);
}

TEST_F(AttributionMetricsTest, NeedsAVerdictForRepairedLossOfLargePackets) {
  add_drops(link, 5, 30, 1);
  add_fault(5, {.action = FaultAction::kLinkLoss, .loss_percent = 1.5, .min_packet_bytes = 1000},
            {.hops = {link}});
  EXPECT_TRUE(std::isinf(measure_metric(kAttributionDelayMaxS)));
}

TEST_F(AttributionMetricsTest, AddsSmallLossesOfListedFaults) {
  const Hop downlink{HopKind::kDownlink, 1};
  const size_t first = add_loss(link, 7);
  const size_t second = add_loss(downlink, 7);
  add_verdict(12, downlink);
  EXPECT_TRUE(std::isnan(measure_metric(kAttributionDelayMaxS, {}, {.faults = {first}})));
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS, {}, {.faults = {first, second}}), 7);
}

TEST_F(AttributionMetricsTest, IsNotExercisedByShortLoss) {
  add_fault(12, {.action = FaultAction::kHeal, .healed_fault = add_loss(link, 500)}, {});
  EXPECT_TRUE(std::isnan(measure_metric(kAttributionDelayMaxS)));
}

TEST_F(AttributionMetricsTest, NeedsEachLinkOfSiteFaultUnlessItsRelayIsDead) {
  const Hop other_link{HopKind::kRelayLink, 0, "r0", "r2"};
  add_drops(link, 5, 30, 20);
  add_drops(other_link, 5, 30, 20);
  add_fault(5, {.action = FaultAction::kLinkLoss}, {.hops = {link, other_link}});
  add_verdict(9, link);
  EXPECT_TRUE(std::isinf(measure_metric(kAttributionDelayMaxS)));
  add_fault(6, {.action = FaultAction::kKill}, {.target = {.nodes = {"r2"}}});
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS), 4);
}

TEST_F(AttributionMetricsTest, TimesIdleLinkOfSiteFaultFromItsFirstDrop) {
  const Hop idle_link{HopKind::kRelayLink, 0, "r0", "r2"};
  add_drops(link, 6, 30, 20);
  add_drops(idle_link, 15, 30, 20);
  add_fault(5, {.action = FaultAction::kLinkLoss}, {.hops = {link, idle_link}});
  add_verdict(9, link);
  add_verdict(22, idle_link);
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS), 7);
  add_verdict(16, idle_link);
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS), 4);
}

TEST_F(AttributionMetricsTest, NeedsEveryLossyHomeLink) {
  const Filter filter{.lossy_home_link_class = 1};
  add_drops({HopKind::kUplink, 2}, 0, 30, 30);
  add_drops({HopKind::kDownlink, 2}, 0, 30, 30);
  add_verdict(3, {HopKind::kUplink, 2});
  EXPECT_TRUE(std::isinf(measure_metric(kAttributionDelayMaxS, {}, filter)));
  add_verdict(8, {HopKind::kDownlink, 2});
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS, {}, filter), 8);
}

TEST_F(AttributionMetricsTest, SeparatesOverloadedRelayFromItsLinks) {
  add_fault(5, {.action = FaultAction::kRelayOverload}, {.target = {.nodes = {"r1"}}});
  add_verdict(8, relay);
  EXPECT_TRUE(std::isnan(measure_metric(kAttributionDelayMaxS)));
  drop_packets(0, 1, 6, 7);
  EXPECT_EQ(measure_metric(kAttributionDelayMaxS), 2);
  EXPECT_EQ(measure_metric(kAdjacentLinkBlameCount), 0);
  add_verdict(8, link);
  add_verdict(8, {HopKind::kUplink, 1});
  EXPECT_EQ(measure_metric(kAdjacentLinkBlameCount), 2);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
}

TEST_F(AttributionMetricsTest, CountsVerdictOnStalledRelayUnlessItOverflowedOrLostAPacket) {
  add_fault(5, {.action = FaultAction::kRelayStall}, {.target = {.nodes = {"r1"}}});
  add_verdict(8, relay);
  drop_packets(0, 2, 6, 7);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  const history::History without_overflow = events;
  add_drops(relay, 6, 7, 1);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  events = without_overflow;
  drop_packets(0, 1, 6, 7);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  add_drops({HopKind::kUplink, 0}, 6, 7, 1000);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
}

TEST_F(AttributionMetricsTest, ParticipantPauseJustifiesVerdictOnlyOnItsDownlink) {
  add_fault(5, {.action = FaultAction::kPause}, {.target = {.participants = {1}}});
  add_fault(7, {.action = FaultAction::kResume}, {.target = {.participants = {1}}});
  add_verdict(8, {HopKind::kDownlink, 1});
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  add_verdict(8, {HopKind::kUplink, 1});
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
}

TEST_F(AttributionMetricsTest, CountsVerdictOnCappedRelayUnlessItsCountersRoseUnderTheCap) {
  const auto add_discards = [&](const std::string& name, int64_t from_s) {
    events.add_event(history::DiscardSample{(from_s + 1) * kSecond, from_s * kSecond, name, 5});
  };
  add_fault(5, {.action = FaultAction::kRelayOverload}, {.target = {.nodes = {"r1"}}});
  add_verdict(8, relay);
  add_discards("r0", 6);
  add_discards("r1", 3);
  add_discards("r1", 9);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  add_discards("r1", 6);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
}

TEST_F(AttributionMetricsTest, CountsVerdictOnRelayUnlessItWasStarvedAndCitesDiscards) {
  const auto add_starvation = [&](const std::string& name, int64_t from_s) {
    events.add_event(
        history::Starvation{(from_s + 1) * kSecond, from_s * kSecond, name, kSecond / 2});
  };
  add_verdict(25, relay);
  events.add_event(history::DiscardVerdict{25 * kSecond, "r1"});
  add_starvation("r0", 23);
  add_starvation("r1", 2);
  add_starvation("r1", 26);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  add_starvation("r1", 23);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  // Starvation alone is no drop, and excuses no link either.
  add_verdict(25, {HopKind::kRelay, 0, "r0"});
  add_verdict(25, link);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 2);
}

TEST_F(AttributionMetricsTest, CountsVerdictWithoutRecentDrop) {
  add_drops(link, 0, 2, 1);
  add_verdict(21, link);
  add_verdict(21, relay, false);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  add_verdict(23, link);
  add_verdict(24, link);
  add_verdict(24, relay);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 2);
}

TEST_F(AttributionMetricsTest, NeedsVerdictOnlyIfLinkDroppedMedia) {
  add_fault(5, {.action = FaultAction::kLinkLoss}, {.hops = {link}});
  for (int64_t second = 6; second < 30; ++second) {
    events.add_event(history::HopSample{(second + 1) * kSecond, second * kSecond, link, 4, 1});
  }
  EXPECT_TRUE(std::isnan(measure_metric(kAttributionDelayMaxS)));
  events.add_event(history::HopSample{6 * kSecond, 5 * kSecond, link, 50, 1});
  EXPECT_TRUE(std::isinf(measure_metric(kAttributionDelayMaxS)));
}

TEST_F(AttributionMetricsTest, AcceptsVerdictOnRelayWhoseFlowsLosePacketsForNoOtherReason) {
  add_verdict(8, relay);
  drop_packets(0, 2, 6, 7);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  drop_packets(0, 1, 6, 7);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  add_verdict(8, link);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  add_verdict(28, relay);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 2);
}

TEST_F(AttributionMetricsTest, AcceptsVerdictOnRelayThatShedsRightAfterTheJoins) {
  add_verdict(-2, relay);
  drop_packets(0, 1, -4, -3);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  drop_packets(2, 1, -3.5, -3);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
}

TEST_F(AttributionMetricsTest, CountsVerdictOnRelayIfAnotherHopExplainsTheLoss) {
  add_verdict(8, relay);
  drop_packets(0, 1, 6, 7);
  const history::History base_events = events;
  for (const Hop& hop : {link, Hop{HopKind::kUplink, 0}, Hop{HopKind::kDownlink, 1},
                         Hop{HopKind::kRelay, 0, "r0"}, Hop{HopKind::kRelayLink, 0, "r0", "r2"}}) {
    events = base_events;
    add_drops(hop, 6, 7, 1);
    EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  }
}

TEST_F(AttributionMetricsTest, CountsVerdictOnNeighborOfRelayThatSheds) {
  events.add_event(history::RelayUse{0, 2, false, "r0"});
  drop_packets(0, 1, 6, 7);
  drop_packets(0, 2, 6, 7);
  add_verdict(8, {HopKind::kRelay, 0, "r0"});
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  add_verdict(8, relay);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
}

}  // namespace
}  // namespace listcast::lab::check
