#include "gateway/gateway_telemetry.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/support/known_issue.h"

namespace listcast::gateway {
namespace {

using telemetry::HopType;
using telemetry::VerdictKind;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::Pair;
using ::testing::UnorderedElementsAre;

constexpr CallId kCall{7};

class GatewayTelemetryTest : public ::testing::Test {
 protected:
  GatewayTelemetryTest() { run_rounds(2); }

  // Each round has 100 packets in each direction.
  void run_rounds(
      int round_count, const std::function<void()>& add_faults = [] {}) {
    for (int round = 0; round < round_count; ++round) {
      now += telemetry::kSampleInterval;
      gateway.packet_count += 200;
      browser.uplink.packet_count += 100;
      browser.downlink.packet_count += 100;
      browser.sent_packet_count += 100;
      add_faults();
      telemetry.add_round(now, gateway, {&browser, 1});
    }
  }

  std::vector<std::pair<VerdictKind, HopType>> list_verdicts() const {
    std::vector<std::pair<VerdictKind, HopType>> verdicts;
    for (const telemetry::Verdict& verdict : telemetry.list_verdicts(now, {})) {
      EXPECT_THAT(verdict.detail.calls, ElementsAre(kCall));
      verdicts.emplace_back(verdict.key.kind, verdict.key.hop.type);
    }
    return verdicts;
  }

  TimePoint now{100s};
  GatewayTelemetry telemetry;
  GatewaySample gateway;
  BrowserSample browser{.member = telemetry::Hop::for_client(kCall, MemberId{1})};
};

TEST_F(GatewayTelemetryTest, NamesEachFaultOfAHomeLink) {
  run_rounds(4, [&] {
    browser.uplink.lost_count += 2;
    browser.downlink.lost_count += 3;
    browser.congestion_drop_count += 20;
  });
  EXPECT_THAT(list_verdicts(),
              UnorderedElementsAre(Pair(VerdictKind::kLoss, HopType::kUplink),
                                   Pair(VerdictKind::kLoss, HopType::kDownlink),
                                   Pair(VerdictKind::kCongestion, HopType::kClientQueue)));
  const BrowserHops hops = telemetry.list_hops(now, kCall).at(0);
  EXPECT_EQ(hops.uplink.count, (telemetry::LossCount{500, 8}));
  EXPECT_EQ(hops.gateway.count, (telemetry::LossCount{1200, 0}));
  EXPECT_EQ(hops.downlink.count, (telemetry::LossCount{580, 92}));
  EXPECT_THAT(telemetry.list_hops(now, CallId{6}), IsEmpty());
}

TEST_F(GatewayTelemetryTest, OverloadCausesNoVerdictOnAHomeLink) {
  gateway.max_delay = 150ms;
  run_rounds(10, [&] {
    gateway.overflow_count += 15;
    browser.uplink.lost_count += 15;
    gateway.send_failure_count += 5;
    browser.downlink.lost_count += 5;
    browser.congestion_drop_count += 20;
  });
  browser.silence = 2s;
  run_rounds(6);
  EXPECT_THAT(list_verdicts(), UnorderedElementsAre(Pair(VerdictKind::kLoss, HopType::kRelay),
                                                    Pair(VerdictKind::kSlow, HopType::kRelay)));
}

// The browser's controller sheds video before the interface's drops have settled as gaps.
TEST_F(GatewayTelemetryTest, FullInterfaceIsNoCongestionOfAHomeLink) {
  gateway.interface_send_drop_count = 1;
  run_rounds(2, [&] { browser.congestion_drop_count += 20; });
  run_rounds(8, [&] {
    browser.congestion_drop_count += 20;
    browser.downlink.lost_count += 10;
  });
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kLoss, HopType::kRelay)));
}

TEST_F(GatewayTelemetryTest, HostDropsAreNoLossOfALinkWithLatePackets) {
  browser.uplink.extra_delay = 2500ms;
  gateway.overflow_count = 15;
  run_rounds(6);
  browser.uplink.lost_count = 15;
  run_rounds(2);
  EXPECT_THAT(list_verdicts(), Not(Contains(Pair(VerdictKind::kLoss, HopType::kUplink))));
}

TEST_F(GatewayTelemetryTest, KnownIssueOneHostDropExcusesOnlyOneLossOfALink) {
  run_rounds(20, [&] {
    ++gateway.overflow_count;
    browser.uplink.lost_count += 10;
  });
  ASSERT_EQ(telemetry.list_hops(now, kCall).at(0).uplink.count.sent, 2100);
  testing::expect_known_issue(
      [&] { EXPECT_THAT(list_verdicts(), Contains(Pair(VerdictKind::kLoss, HopType::kUplink))); });
}

TEST_F(GatewayTelemetryTest, ShedVideoIsTheGatewaysLoss) {
  run_rounds(2, [&] { browser.overload_drop_count += 5; });
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kLoss, HopType::kRelay)));
}

TEST_F(GatewayTelemetryTest, LongVerdictListsRecentCallsAndHandsEveryEarlierOneToAMonitor) {
  constexpr uint64_t kCallCount = telemetry::kMaxListedCallCount + 1000;
  std::set<CallId> reported_calls;
  for (uint64_t call = 1; call <= kCallCount; ++call) {
    browser.member.call = CallId{call};
    run_rounds(1, [&] { browser.overload_drop_count += 5; });
    // The monitor is away for 100 s.
    if (call % 200 != 0 && call != kCallCount) continue;
    for (const telemetry::Verdict& verdict : telemetry.list_verdicts(now, now - 102s)) {
      ASSERT_LT(verdict.detail.calls.size(), 300);
      reported_calls.insert(verdict.detail.calls.begin(), verdict.detail.calls.end());
    }
    EXPECT_EQ(telemetry.list_verdicts(now).size(), 1);
  }
  EXPECT_EQ(reported_calls.size(), kCallCount);
}

TEST_F(GatewayTelemetryTest, GatewayThatLimitsVideoIsSlowAtAnyDelay) {
  gateway.max_delay = 20ms;
  gateway.limits_video = true;
  run_rounds(2);
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kSlow, HopType::kRelay)));
}

TEST_F(GatewayTelemetryTest, SilenceIsAnOutageOnlyWhileMediaGoesUnanswered) {
  const BrowserSample idle_browser = browser;
  run_rounds(10, [&] {
    browser = idle_browser;
    browser.silence = 4s;
  });
  EXPECT_THAT(list_verdicts(), IsEmpty());
  run_rounds(3, [&] { browser.uplink = idle_browser.uplink; });
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kUnreachable, HopType::kUplink)));
}

TEST_F(GatewayTelemetryTest, ListsAConnectionWhenItStartsAndWhenItEnds) {
  EXPECT_EQ(telemetry.list_connections({}).at(0).end_time, kNever);
  EXPECT_THAT(telemetry.list_connections(now), IsEmpty());
  telemetry.add_round(now += telemetry::kSampleInterval, gateway, {});
  EXPECT_EQ(telemetry.list_connections(now).at(0).end_time, now);
  EXPECT_THAT(telemetry.list_hops(now, kCall), IsEmpty());
}

}  // namespace
}  // namespace listcast::gateway
