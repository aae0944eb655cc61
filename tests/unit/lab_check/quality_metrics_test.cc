#include "lab/check/measurement.h"
#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using enum Metric;

// Six flows of 750 frames each.
class QualityMetricsTest : public RecordedRun {
 protected:
  QualityMetricsTest() { is_video = true; }

  // Delivers what participant 0 sends to participant 2 from `from_s` no earlier than `until_s`.
  void hold_packets(double from_s, double until_s) {
    rewrites.emplace_back([=](Transfer& transfer) {
      int64_t& time_ns = transfer.records[0].time_ns;
      if (transfer.matches(0, 2, from_s, 30)) time_ns = std::max(time_ns, convert_seconds(until_s));
    });
  }
};

TEST_F(QualityMetricsTest, MeasuresACleanRun) {
  EXPECT_EQ(measure_metric(kDecodableFrameRatio), 1);
  EXPECT_EQ(measure_metric(kFrameAddedDelayP99Ms), 1);
  EXPECT_EQ(measure_metric(kFreezeCountPerMinute), 0);
  // The frame interval of 40 ms, less the 20 ms that the source takes to submit a frame.
  EXPECT_EQ(measure_metric(kFreezeMaxMs), 20);
  EXPECT_NEAR(measure_metric(kDeliveredVideoMbps), 0.032, 1e-6);
  EXPECT_EQ(measure_metric(kKeyframeRequestCount), 0);
  is_video = false;
  EXPECT_TRUE(std::isnan(measure_metric(kDecodableFrameRatio)));
  EXPECT_TRUE(std::isnan(measure_metric(kFreezeCountPerMinute)));
}

TEST_F(QualityMetricsTest, OneLostPacketBreaksFramesUntilTheNextKeyframe) {
  drop_packets(0, 2, 10.99, 11.01);
  EXPECT_DOUBLE_EQ(measure_metric(kDecodableFrameRatio), 1 - 25.0 / 4500);
  EXPECT_NEAR(measure_metric(kFreezeCountPerMinute), 1.0 / 3, 1e-9);
  EXPECT_EQ(measure_metric(kFreezeMaxMs), 1020);
  EXPECT_EQ(measure_metric(kFreezeMaxMs, Window{11.5, 11.6}), 1020);
  EXPECT_EQ(measure_metric(kFreezeMaxMs, Window{13, 30}), 20);
  EXPECT_EQ(measure_metric(kFreezeMaxMs, {}, {.receiver_home_link_classes = {0}}), 20);
  EXPECT_EQ(measure_metric(kFrameAddedDelayP99Ms), 1);
  EXPECT_EQ(measure_metric(kFrameAddedDelayP99Ms, Window{10, 20}), kInfinity);
  EXPECT_NEAR(measure_metric(kDeliveredVideoMbps, Window{11, 12}), 0.032 * 5 / 6, 1e-6);
}

TEST_F(QualityMetricsTest, LateFramesFreezeThePictureButCountAsDelivered) {
  hold_packets(9.99, 10.6);
  // Those that end at 10.02, 10.06, 10.10 and 10.14 s are over 400 ms late.
  EXPECT_DOUBLE_EQ(measure_metric(kDecodableFrameRatio), 1 - 4.0 / 4500);
  EXPECT_EQ(measure_metric(kFreezeMaxMs), 569);
  EXPECT_NEAR(measure_metric(kDeliveredVideoMbps), 0.032, 1e-6);
}

TEST_F(QualityMetricsTest, AFlowWithoutADecodableFrameIsFrozenFromItsFirstExpectedFrame) {
  drop_packets(0, 2, -4, 30);
  EXPECT_NEAR(measure_metric(kFreezeMaxMs), 32'000, 50);
  EXPECT_EQ(measure_metric(kFirstFrameP99Ms, Window{-5, 0}), kInfinity);
}

TEST_F(QualityMetricsTest, TheFirstFrameNeedsAWholeKeyframe) {
  EXPECT_TRUE(std::isnan(measure_metric(kFirstFrameP99Ms)));
  EXPECT_EQ(measure_metric(kFirstFrameP99Ms, Window{-5, 0}), 51);
  drop_packets(0, 2, -4, -3.99);
  EXPECT_NEAR(measure_metric(kFirstFrameP99Ms, Window{-5, 0}), 2051, 10);
}

TEST_F(QualityMetricsTest, KeyframeRequestsAfterAJoinAreExempt) {
  add_outcome(10.1, 1, add_request(10, 1, history::RequestKind::kSourceJoin, 0),
              history::Result::kSaved, 4);
  for (const double time_s : {9.0, 10.05, 12.0, 12.2}) {
    events.add_event(history::KeyframeRequest{convert_seconds(time_s), 0});
  }
  EXPECT_EQ(measure_metric(kKeyframeRequestCount), 2);
  EXPECT_EQ(measure_metric(kKeyframeRequestCount, {}, {.sender_home_link_classes = {1}}), 0);
}

TEST_F(QualityMetricsTest, ComparesDownlinkBytesWithDeliveredPackets) {
  EXPECT_EQ(check_run({.metric = kHomeLinkByteRatio}).checks[0].status, Status::kUnsupported);
  events.add_record({kSecond, 2, 3000 * 135, 0, 0, 0, history::RecordKind::kDownlinkBytes});
  events.add_record({kSecond, 1, 1'000'000, 0, 0, 0, history::RecordKind::kDownlinkBytes});
  EXPECT_EQ(measure_metric(kHomeLinkByteRatio, {}, {.receiver_home_link_classes = {1}}), 1.25);
}

TEST_F(QualityMetricsTest, UplinkCapacityFollowsALinkRateFault) {
  add_fault(10, {.action = FaultAction::kLinkRate, .rate_mbps = 4},
            {.hops = {{history::HopKind::kUplink, 0}}});
  events.add_record({11 * kSecond, 0, 1'500'000, 0, 0, 0, history::RecordKind::kUplinkBytes});
  EXPECT_DOUBLE_EQ(measure_metric(kUplinkOfferedLoadRatioMax), 0.5);
}

TEST_F(QualityMetricsTest, TheLoadOfASharedUplinkIsTheSumOfItsParticipants) {
  events.add_record({11 * kSecond, 0, 500'000, 0, 0, 0, history::RecordKind::kUplinkBytes});
  events.add_record({10 * kSecond, 1, 500'000, 0, 0, 0, history::RecordKind::kUplinkBytes});
  const double separate_ratio = measure_metric(kUplinkOfferedLoadRatioMax);
  events.add_event(history::SharedLink{1, 0});
  EXPECT_DOUBLE_EQ(measure_metric(kUplinkOfferedLoadRatioMax), 2 * separate_ratio);
}

TEST_F(QualityMetricsTest, ComparesRelayLinkBytesWithTheRateOverTwoSeconds) {
  const size_t fault = add_fault(10, {.action = FaultAction::kLinkRate}, {});
  EXPECT_TRUE(std::isnan(measure_metric(kRelayLinkOfferedLoadRatioMax)));
  for (int64_t second = 11; second <= 20; ++second) {
    events.add_event(
        history::BottleneckSample{second * kSecond, fault, second == 11 ? 300U : 100U, 100});
  }
  EXPECT_DOUBLE_EQ(measure_metric(kRelayLinkOfferedLoadRatioMax), 2);
  EXPECT_DOUBLE_EQ(measure_metric(kRelayLinkOfferedLoadRatioMax, Window{11, 20}), 1);
}

TEST_F(QualityMetricsTest, ComparesThePeakOfClientDatagramsWithTheRateBeforeTheFirstFault) {
  for (int64_t second = 1; second <= 30; ++second) {
    events.add_event(history::ClientLoad{second * kSecond, second == 12 ? 400U : 100U});
  }
  EXPECT_DOUBLE_EQ(measure_metric(kClientDatagramsPerS), 110);
  EXPECT_DOUBLE_EQ(measure_metric(kClientPeakDatagramsPerS), 400);
  EXPECT_TRUE(std::isnan(measure_metric(kClientPeakDatagramRatio)));
  add_fault(10, {.action = FaultAction::kLinkRate}, {});
  EXPECT_DOUBLE_EQ(measure_metric(kClientPeakDatagramRatio), 4);
  EXPECT_DOUBLE_EQ(measure_metric(kClientPeakDatagramRatio, Window{12, 30}), 1);
}

TEST_F(QualityMetricsTest, CountsParticipantsThatSendOutsideTheirSite) {
  events.add_event(history::RelayUse{5 * kSecond, 0, true, "r1"});
  events.add_event(history::RelayUse{5 * kSecond, 1, true, ""});
  events.add_event(history::RelayUse{9 * kSecond, 0, true, "r0"});
  EXPECT_EQ(measure_metric(kDisplacedParticipantCount, Window{0, 4}), 0);
  EXPECT_EQ(measure_metric(kDisplacedParticipantCount), 2);
  EXPECT_EQ(measure_metric(kDisplacedParticipantCount, Window{10, 30}), 1);
}

TEST_F(QualityMetricsTest, FiltersFlowsByTheSitesOfTheirEnds) {
  drop_packets(0, 1, 0, 15);
  EXPECT_NEAR(measure_metric(kDeliveryRatio, {}, {.sender_sites = {0}, .receiver_sites = {1}}), 0.5,
              0.01);
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, {.sender_sites = {1}}), 1);
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, {.receiver_sites = {0, 2}}), 1);
}

TEST_F(QualityMetricsTest, ComparesTheRunningRelaysOfTheBusiestSite) {
  for (const char* name : {"r3", "r4"}) {
    events.add_event(history::Node{name, history::NodeRole::kRelay, 0});
  }
  for (const auto& [name, cpu_s] : {std::pair("r0", 6.0), {"r3", 2.0}, {"r4", 1.0}, {"r1", 7.0}}) {
    events.add_event(history::CpuSample{0, name, 0});
    events.add_event(history::CpuSample{30 * kSecond, name, cpu_s});
  }
  EXPECT_DOUBLE_EQ(measure_metric(kRelayLoadRatioMax), 2);
  add_fault(5, {.action = FaultAction::kKill}, {.target = {.nodes = {"r4"}}});
  EXPECT_DOUBLE_EQ(measure_metric(kRelayLoadRatioMax), 1.5);
}

}  // namespace
}  // namespace listcast::lab::check
