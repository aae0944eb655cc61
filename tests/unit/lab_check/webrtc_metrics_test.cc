#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using enum Metric;
using history::Hop;
using history::HopKind;
using history::RequestKind;
using history::Result;

// Participants 0 and 1 use WebRTC.
class WebRtcMetricsTest : public RecordedRun {
 protected:
  WebRtcMetricsTest() : RecordedRun({0, 1}) { events.add_event(history::VerdictPoll{}); }

  double measure_unfaulted_ratio() {
    return measure_metric(kDeliveryRatio, {}, {.exclude_faulted_flows = true});
  }

  void add_first_audio(double time_s, uint32_t sender) {
    events.add_record(
        {convert_seconds(time_s), 3, sender + 10, 0, 80, 0, history::RecordKind::kDelivery});
  }

  const Hop link{HopKind::kRelayLink, 0, "g0", "r0"};
};

TEST_F(WebRtcMetricsTest, FiltersByTheClientsOfBothEnds) {
  drop_packets(0, 2, 5, 8);
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, {.clients = ClientKind::kWebRtc}), 1);
  EXPECT_TRUE(std::isnan(measure_metric(kDeliveryRatio, {}, {.clients = ClientKind::kSdk})));
  drop_packets(0, 1, 5, 8);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryRatio, {}, {.clients = ClientKind::kWebRtc}), 0.95);
}

TEST_F(WebRtcMetricsTest, CountsGatewaysOnlyAmongServerCores) {
  is_video = true;
  for (const auto& [node, cpu_s] : {std::pair("r0", 10.0), std::pair("g0", 20.0)}) {
    events.add_event(history::CpuSample{0, node, 0});
    events.add_event(history::CpuSample{20 * kSecond, node, cpu_s});
  }
  EXPECT_DOUBLE_EQ(measure_metric(kParticipantsPerRelayCore, Window{0, 20}), 6);
  EXPECT_DOUBLE_EQ(measure_metric(kParticipantsPerServerCore, Window{0, 20}), 2);
}

TEST_F(WebRtcMetricsTest, FirstMediaWaitsForEverySenderThatStays) {
  add_newcomer();
  add_request(10, 3, RequestKind::kJoin);
  add_first_audio(10.25, 0);
  add_first_audio(10.5, 1);
  EXPECT_TRUE(std::isinf(measure_metric(kFirstMediaP99Ms)));
  add_request(20, 2, RequestKind::kLeave);
  EXPECT_DOUBLE_EQ(measure_metric(kFirstMediaP99Ms), 500);
  add_first_audio(12, 2);
  EXPECT_DOUBLE_EQ(measure_metric(kFirstMediaP99Ms), 2000);
}

TEST_F(WebRtcMetricsTest, FirstMediaOmitsOnlyAJoinerThatLeavesWithinFiveSeconds) {
  add_newcomer();
  add_request(10, 3, RequestKind::kJoin);
  add_request(15.5, 3, RequestKind::kLeave);
  EXPECT_TRUE(std::isinf(measure_metric(kFirstMediaP99Ms)));
  add_request(14.5, 3, RequestKind::kLeave);
  EXPECT_TRUE(std::isnan(measure_metric(kFirstMediaP99Ms)));
}

TEST_F(WebRtcMetricsTest, ALeaveIsAppliedByTheFirstRosterWithoutTheMember) {
  add_outcome(10, 0, add_request(9.9, 0, RequestKind::kLeave), Result::kSaved);
  add_roster(10.1, 1, 4, {0, 1, 2});
  add_roster(10.2, 2, 5, {1, 2});
  EXPECT_TRUE(std::isinf(measure_metric(kMembershipApplyMaxMs)));
  add_roster(13, 1, 5, {1, 2});
  EXPECT_DOUBLE_EQ(measure_metric(kMembershipApplyMaxMs), 3000);
}

TEST_F(WebRtcMetricsTest, ASourceLeaveHasNoApplyDelayButCanBeLost) {
  add_outcome(10, 0, add_request(9.9, 0, RequestKind::kSourceLeave, 1), Result::kSaved);
  EXPECT_TRUE(std::isnan(measure_metric(kMembershipApplyMaxMs, Window{0, 30})));
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 1);
}

TEST_F(WebRtcMetricsTest, AGatewayFailureIsAFaultedHopButNoExemption) {
  add_fault(10, {.action = FaultAction::kKill}, {.target = {{"g0"}}});
  events.add_event(history::GatewayUse{11 * kSecond, 0, "g1", {"r1"}});
  drop_packets(0, 1, 10, 12);
  EXPECT_GT(measure_metric(kDeliveryGapMaxMs), 2000);
  EXPECT_EQ(measure_unfaulted_ratio(), 1);
  drop_packets(0, 1, 17, 18);
  EXPECT_LT(measure_unfaulted_ratio(), 1);
}

TEST_F(WebRtcMetricsTest, AGatewayLeavesADeadRelayWithinASecond) {
  add_fault(10, {.action = FaultAction::kKill}, {.target = {{"r0"}}});
  drop_packets(0, 1, 10, 15);
  EXPECT_EQ(measure_unfaulted_ratio(), 1);
  drop_packets(0, 1, 17, 18);
  EXPECT_LT(measure_unfaulted_ratio(), 1);
}

TEST_F(WebRtcMetricsTest, AGatewayLinkIsFaultedInOneDirection) {
  add_fault(5, {.action = FaultAction::kLinkLoss}, {.hops = {link}});
  drop_packets(0, 1, 10, 12);
  EXPECT_EQ(measure_unfaulted_ratio(), 1);
  drop_packets(1, 0, 10, 12);
  EXPECT_LT(measure_unfaulted_ratio(), 1);
}

TEST_F(WebRtcMetricsTest, JudgesBlameOnAGatewayAndItsLinks) {
  for (const Hop& hop : {link, Hop{HopKind::kRelay, 0, "g0"}, Hop{HopKind::kDownlink, 0}}) {
    events.add_event(history::Verdict{12 * kSecond, hop});
  }
  EXPECT_EQ(measure_metric(kFalseBlameCount), 3);
  add_fault(10, {.action = FaultAction::kKill}, {.target = {{"g0"}}});
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
  EXPECT_EQ(measure_metric(kAdjacentLinkBlameCount), 2);
}

TEST_F(WebRtcMetricsTest, LossOnAnotherLinkOfAGatewayDoesNotHideItsOwnDrops) {
  events.add_event(history::HopSample{
      12 * kSecond, 9 * kSecond, {HopKind::kRelayLink, 0, "g1", "r2"}, 1000, 30});
  events.add_event(history::Verdict{12 * kSecond, {HopKind::kRelay, 0, "g1"}});
  EXPECT_EQ(measure_metric(kFalseBlameCount), 1);
  drop_packets(0, 1, 10, 11);
  EXPECT_EQ(measure_metric(kFalseBlameCount), 0);
}

}  // namespace
}  // namespace listcast::lab::check
