#include <gmock/gmock.h>

#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using enum Metric;
using history::RecordKind;
using history::RequestKind;
using history::Result;
using FlowMetricsTest = RecordedRun;

TEST_F(FlowMetricsTest, PassesCorrectRun) {
  EXPECT_EQ(measure_metric(kDeliveryRatio), 1);
  EXPECT_EQ(measure_metric(kFlowDeliveryRatioP1), 1);
  EXPECT_DOUBLE_EQ(measure_metric(kAddedDelayP99Ms), 1);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryAgeMaxMs), 31);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryGapMaxMs), 20);
  for (const Metric metric :
       {kExcessLossPercent, kDuplicateCount, kOutOfOrderCount, kUnreportedGapCount,
        kInvalidDeliveryCount, kDeliveryAfterLeaveAckCount, kDeliveryAfterLeaveRequestCount,
        kMembershipRegressionCount, kAcknowledgedChangeLossCount, kUnrequestedRemovalCount,
        kJoinAckWithoutMajorityCount, kRefusedJoinAppliedCount}) {
    EXPECT_EQ(measure_metric(metric), 0) << get_name(metric);
  }
}

TEST_F(FlowMetricsTest, MeasuresLossByWindowAndFilter) {
  drop_packets(0, 2, 10, 13);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryRatio), 1 - 150.0 / 9000);
  EXPECT_DOUBLE_EQ(measure_metric(kFlowDeliveryRatioP1), 0.9);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryGapMaxMs, Window{12, 14}), 3020);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryGapMaxMs, Window{14, 20}), 20);
  EXPECT_EQ(measure_metric(kDeliveryRatio, Window{13, 30}), 1);
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, {.home_link_classes = {0}}), 1);
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, {.sender_home_link_classes = {1}}), 1);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryRatio, {}, {.receiver_home_link_classes = {1}}), 0.95);
  EXPECT_TRUE(std::isnan(measure_metric(kDeliveryRatio, {}, {.groups = {1}})));
  EXPECT_TRUE(std::isnan(measure_metric(kDeliveryRatio, {}, {.stream = Stream::kVideo})));
  EXPECT_EQ(measure_metric(kUnreportedGapCount), 0);
  scenario.home_links.classes[1].loss_percent = 2;
  EXPECT_NEAR(measure_metric(kExcessLossPercent, {}, {.receiver_home_link_classes = {1}}), 3, 1e-9);
}

TEST_F(FlowMetricsTest, MeasuresGapThatNeverEndsAndSkipsSlowVideo) {
  drop_packets(0, 2, 25, 99);
  is_video = true;
  EXPECT_NEAR(measure_metric(kDeliveryGapMaxMs), 5000, 2);
  scenario.home_links.classes[1].down_mbps = 19;
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryGapMaxMs), 20);
  const Expectation promise{.metric = kDeliveryGapMaxMs, .has_format_exemptions = false};
  EXPECT_NEAR(check_run(promise).checks.back().value.value_or(0), 5000, 2);
}

TEST_F(FlowMetricsTest, MeasuresDelayAtPercentile) {
  rewrites.emplace_back([](Transfer& transfer) {
    if (transfer.matches(0, 1, 0, 2)) transfer.records[0].time_ns += 14 * kMillisecond;
  });
  EXPECT_DOUBLE_EQ(measure_metric(kAddedDelayP99Ms), 15);
  EXPECT_DOUBLE_EQ(measure_metric(kAddedDelayP99Ms, Window{1, 30}), 1);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryAgeMaxMs, Window{1, 30}), 45);
}

TEST_F(FlowMetricsTest, CountsEachKindOfWrongDelivery) {
  rewrites.emplace_back([](Transfer& transfer) {
    const auto is_packet = [&](double send_s) {
      return transfer.matches(0, 1, send_s, send_s + 0.01);
    };
    auto& records = transfer.records;
    if (is_packet(-3)) records.push_back(records[0]);
    if (is_packet(2)) ++records[0].sequence;
    if (is_packet(2.02)) --records[0].sequence;
    if (is_packet(3)) records.clear();
    if (is_packet(4)) {
      records.push_back(records[0]);
      transfer.report_loss();
    }
    if (is_packet(5)) records[0].kind = RecordKind::kInvalidDelivery;
    if (is_packet(6)) records[0].argument = 99;
    if (is_packet(7)) records[0].sequence = 1000000;
    if (is_packet(8)) --records[0].size;
  });
  EXPECT_EQ(measure_metric(kDuplicateCount), 1);
  EXPECT_EQ(measure_metric(kDuplicateCount, Window{0, 30}), 0);
  EXPECT_EQ(measure_metric(kOutOfOrderCount), 1);
  EXPECT_EQ(measure_metric(kUnreportedGapCount, Window{0, 4.5}), 2);
  EXPECT_EQ(measure_metric(kInvalidDeliveryCount), 4);
}

TEST_F(FlowMetricsTest, CountsUnreportedGapBeforeTheFirstDelivery) {
  rewrites.emplace_back([](Transfer& transfer) {
    if (transfer.matches(0, 1, -4, -3.99)) transfer.records.clear();
  });
  EXPECT_EQ(measure_metric(kUnreportedGapCount), 1);
}

TEST_F(FlowMetricsTest, CountsDeliveriesAfterLeaveUntilNextJoin) {
  add_outcome(11, 1, add_request(10, 1, RequestKind::kSourceLeave, 0), Result::kSaved, 4);
  add_outcome(15.5, 1, add_request(15, 1, RequestKind::kSourceJoin, 0), Result::kSaved, 5);
  EXPECT_EQ(measure_metric(kDeliveryAfterLeaveRequestCount), 150);
  EXPECT_EQ(measure_metric(kDeliveryAfterLeaveAckCount), 100);
  drop_packets(0, 1, 9.01, 17.5);
  EXPECT_EQ(measure_metric(kDeliveryAfterLeaveRequestCount), 0);
  EXPECT_EQ(measure_metric(kDeliveryRatio), 1);
  drop_packets(0, 1, 17.5, 17.51);
  EXPECT_LT(measure_metric(kDeliveryRatio), 1);
  add_request(27, 2, RequestKind::kLeave);
  EXPECT_EQ(measure_metric(kDeliveryAfterLeaveRequestCount), 2 * 51);
}

TEST_F(FlowMetricsTest, ExemptsPausedParticipantOnlyAroundItsPause) {
  add_fault(10, {.action = FaultAction::kPause}, {.target = {.participants = {1}}});
  add_fault(14, {.action = FaultAction::kResume}, {.target = {.participants = {1}}});
  drop_packets(0, 1, 9, 16);
  EXPECT_EQ(measure_metric(kDeliveryRatio), 1);
  EXPECT_DOUBLE_EQ(measure_metric(kDeliveryGapMaxMs), 20);
  drop_packets(0, 1, 16, 17);
  EXPECT_NEAR(measure_metric(kDeliveryGapMaxMs), 1000, 20);
}

TEST_F(FlowMetricsTest, ExcludesOnlyFlowsThatUsedFaultedRelay) {
  const Filter unfaulted{.exclude_faulted_flows = true};
  add_fault(10, {.action = FaultAction::kKill}, {.target = {.nodes = {"r1"}}});
  events.add_event(history::RelayUse{11 * kSecond, 1, false, "r2"});
  drop_packets(0, 1, 10, 16);
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, unfaulted), 1);
  EXPECT_THAT(check_run({}).gap_report, testing::HasSubstr("\"gap_max_ms\": 6020"));
  drop_packets(0, 1, 16.1, 16.2);
  drop_packets(0, 2, 12, 12.1);
  EXPECT_LT(measure_metric(kDeliveryRatio, Window{16, 17}, unfaulted), 1);
  EXPECT_LT(measure_metric(kDeliveryRatio, Window{12, 13}, unfaulted), 1);
}

TEST_F(FlowMetricsTest, ExcludesFaultOnDetourOnlyAfterLossOnUsualRoute) {
  const auto add_link_loss = [&](double time_s, const char* from, const char* to) {
    return add_fault(time_s, {.action = FaultAction::kLinkLoss},
                     {.hops = {{history::HopKind::kRelayLink, 0, from, to}}});
  };
  const Filter unfaulted{.exclude_faulted_flows = true};
  add_link_loss(20, "r0", "r2");
  drop_packets(0, 1, 20, 21);
  EXPECT_LT(measure_metric(kDeliveryRatio, {}, unfaulted), 1);
  add_fault(5, {.action = FaultAction::kHeal, .healed_fault = add_link_loss(1, "r0", "r1")}, {});
  EXPECT_EQ(measure_metric(kDeliveryRatio, {}, unfaulted), 1);
  drop_packets(0, 1, 15, 16);
  drop_packets(1, 0, 22, 23);
  EXPECT_LT(measure_metric(kDeliveryRatio, Window{15, 16}, unfaulted), 1);
  EXPECT_LT(measure_metric(kDeliveryRatio, Window{22, 23}, unfaulted), 1);
}

TEST_F(FlowMetricsTest, ReportsStatusAndValidity) {
  const Expectation at_least{"P5", kDeliveryRatio, Comparison::kAtLeast, 1};
  EXPECT_TRUE(is_success(check_run(at_least)));
  EXPECT_EQ(format_result_line(check_run(at_least)),
            R"({"valid":true,"checks":[{"promise":"P5","metric":"delivery_ratio","value":1,)"
            R"("status":"pass"}]})");
  EXPECT_FALSE(is_success(check_run({"", kDeliveryAgeMaxMs, Comparison::kAtMost, 30})));
  EXPECT_FALSE(is_success(check_run({"", kDuplicateCount, Comparison::kEqual, 1})));
  EXPECT_EQ(check_run({.metric = kMembershipReadP99Ms}).checks[0].status, Status::kNotExercised);
  EXPECT_EQ(check_run({.metric = kFalseBlameCount}).checks[0].status, Status::kUnsupported);
  events.add_event(history::Validity{"late", 2.1, 10000, 0});
  events.add_event(history::Validity{"lossy", 0, 10000, 2});
  events.add_event(history::RunError{"no target"});
  EXPECT_EQ(check_run(at_least).invalidity_reasons.size(), 3U);
  EXPECT_FALSE(is_success(check_run(at_least)));
}

TEST_F(FlowMetricsTest, MeasuresLoad) {
  is_video = true;
  for (int64_t second = 0; second <= 30; ++second) {
    // The relay uses half a core and restarts at 10 s.
    events.add_event(history::CpuSample{second * kSecond, "r0",
                                        0.5 * (second > 10 ? second - 10 : second + 100)});
  }
  for (int64_t tenth = 1; tenth <= 300; ++tenth) {
    const bool is_burst = tenth > 55 && tenth <= 65;
    const int64_t time_ns = tenth * 100 * kMillisecond;
    events.add_event(history::DirectoryLoad{time_ns, is_burst ? 50U : 1U});
    events.add_record(
        {time_ns, 1, is_burst ? 500000U : 125000U, 0, 0, 0, RecordKind::kUplinkBytes});
  }
  EXPECT_DOUBLE_EQ(measure_metric(kParticipantsPerRelayCore, Window{0.5, 20.5}), 6);
  EXPECT_NEAR(measure_metric(kDeliveredPpsPerRelayCore, Window{0, 20}), 600, 1);
  EXPECT_EQ(measure_metric(kDirectoryPeakRequestsPerS), 500);
  EXPECT_EQ(measure_metric(kDirectoryPeakRequestsPerS, Window{7, 30}), 10);
  EXPECT_DOUBLE_EQ(measure_metric(kUplinkOfferedLoadRatioMax), 1.25);
  EXPECT_DOUBLE_EQ(measure_metric(kUplinkOfferedLoadRatioMax, Window{7, 30}), 0.5);
}

}  // namespace
}  // namespace listcast::lab::check
