#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using enum Metric;
using history::Hop;
using history::HopKind;

class CallHistoryMetricsTest : public RecordedRun {
 protected:
  CallHistoryMetricsTest() { events.add_event(history::HistoryRead{}); }

  void add_row(const std::string& kind, const Hop& hop, int64_t from_s, int64_t to_s,
               uint64_t lost_count = 0) {
    events.add_event(
        history::HistoryRow{to_s * kSecond, from_s * kSecond, 0, kind, hop, lost_count});
  }

  const Hop link{HopKind::kRelayLink, 0, "r0", "r1"};
  const Hop relay{HopKind::kRelay, 0, "r1"};
};

TEST_F(CallHistoryMetricsTest, CrashNeedsARowOfTheRelayAndNoneOfItsLinks) {
  EXPECT_TRUE(std::isnan(measure_metric(kMissingHistoryRowCount)));
  add_fault(10, {.action = FaultAction::kKill}, {.target = {{"r1"}}});
  add_row("unreachable", link, 10, 20);
  EXPECT_EQ(measure_metric(kMissingHistoryRowCount), 1);
  add_row("unreachable", relay, 11, 30);
  EXPECT_EQ(measure_metric(kMissingHistoryRowCount), 0);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 1);
  add_row("failover", relay, -3, -3);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 2);
}

TEST_F(CallHistoryMetricsTest, DeadLinkNeedsARowOfTheLinkAndNoneOfItsRelays) {
  add_fault(10, {.action = FaultAction::kPartition}, {.target = {{"r1"}}, .side_b = {{"r0"}}});
  add_row("failover", relay, 10, 11);
  EXPECT_EQ(measure_metric(kMissingHistoryRowCount), 1);
  add_row("unreachable", link, 10, 30);
  EXPECT_EQ(measure_metric(kMissingHistoryRowCount), 0);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 1);
}

TEST_F(CallHistoryMetricsTest, SlowAndCongestionRowsNeedACause) {
  const Hop downlink{HopKind::kDownlink, 1};
  add_row("slow", relay, 10, 11);
  add_row("congestion", downlink, 10, 11);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 2);
  add_fault(10, {.action = FaultAction::kRelayStall}, {.target = {{"r1"}}});
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 1);
  add_fault(9, {.action = FaultAction::kLinkRate}, {.hops = {downlink}});
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 0);
}

TEST_F(CallHistoryMetricsTest, LossMustMatchTheEmulatorInTimeAndAmount) {
  for (int64_t second = 5; second < 10; ++second) {
    events.add_event(history::HopSample{(second + 1) * kSecond, second * kSecond, link, 1000, 50});
  }
  add_row("loss", link, 5, 10, 245);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 0);
  add_row("loss", link, 5, 23, 245);
  add_row("loss", link, 5, 10, 5);
  add_row("loss", link, 5, 10, 300);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 3);
}

TEST_F(CallHistoryMetricsTest, RowsOfSeveralRelaysShareAHomeLinksLoss) {
  const history::Hop uplink{history::HopKind::kUplink, 0};
  for (int64_t second = 5; second < 10; ++second) {
    events.add_event(history::HopSample{(second + 1) * kSecond, second * kSecond, uplink, 900, 50});
  }
  add_row("loss", uplink, 5, 10, 40);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 1);
  add_row("loss", uplink, 5, 10, 200);
  EXPECT_EQ(measure_metric(kFalseHistoryRowCount), 0);
}

}  // namespace
}  // namespace listcast::lab::check
