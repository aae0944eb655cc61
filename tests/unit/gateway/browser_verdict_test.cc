// The verdicts of gateways whose browsers run on faulty links.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "tests/support/known_issue.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace listcast::gateway {
namespace {

using telemetry::HopType;
using telemetry::VerdictKind;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using testing::MemoryBrowser;
using ::testing::Pair;
using Datagram = testing::MemoryNetwork::Datagram;

class BrowserVerdictTest : public GatewayFixture {
 protected:
  // The limit of P6.
  static constexpr Duration kAttributionTimeout = 15s;

  void start_browsers() {
    add_browser(0);
    add_browser(0);
    sample_for(4s);
    ASSERT_EQ(gateways_[0].get_core().get_status().member_count, 2);
    ASSERT_THAT(list_verdicts(), IsEmpty());
  }

  void drop_datagrams(const std::function<bool(const Datagram&)>& is_dropped) {
    network_.filter = [=, this, filter = network_.filter](const Datagram& datagram) {
      if (!is_dropped(datagram)) return filter(datagram);
      ++drop_count_;
      return false;
    };
  }

  void sample_for(Duration duration) {
    for (const TimePoint end_time = now() + duration; now() < end_time;) {
      run_for(telemetry::kSampleInterval);
      for (size_t index = 0; index < gateways_.size(); ++index) {
        const CoreSample sample = gateways_[index].get_core().take_sample(now());
        telemetries_[index].add_round(
            now(), {.packet_count = sample.packet_count, .connectivity = sample.connectivity},
            sample.browsers, sample.relay_sessions);
      }
    }
  }

  // Includes those that have ended.
  std::set<std::pair<VerdictKind, HopType>> list_verdicts() {
    std::set<std::pair<VerdictKind, HopType>> verdicts;
    for (const GatewayTelemetry& telemetry : telemetries_) {
      for (const telemetry::Verdict& verdict : telemetry.list_verdicts(now(), {}))
        verdicts.emplace(verdict.key.kind, verdict.key.hop.type);
    }
    return verdicts;
  }

  bool is_first_gateway_ready() {
    GatewayStatus status = gateways_[0].get_core().get_status();
    status.update_time = io::read_clock() + 1h;
    return describe_status(status).at("ready");
  }

  std::array<GatewayTelemetry, 2> telemetries_;
  size_t drop_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BrowserVerdictTest, ::testing::Values(1));

TEST_P(BrowserVerdictTest, DeadDownlinkIsUnreachable) {
  start_browsers();
  drop_datagrams([](const Datagram& datagram) {
    return datagram.destination.get_ipv4() == kFirstBrowserHost;
  });
  sample_for(5s);
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kUnreachable, HopType::kDownlink)));
  sample_for(30s);
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kUnreachable, HopType::kDownlink)));
}

TEST_P(BrowserVerdictTest, DeadUplinkIsNoDeadDownlink) {
  start_browsers();
  drop_datagrams(
      [](const Datagram& datagram) { return datagram.source.get_ipv4() == kFirstBrowserHost; });
  sample_for(kAttributionTimeout);
  EXPECT_THAT(list_verdicts(), ElementsAre(Pair(VerdictKind::kUnreachable, HopType::kUplink)));
}

TEST_P(BrowserVerdictTest, FeedbackThatTheUplinkLosesIsNoDeadDownlink) {
  start_browsers();
  size_t packet_count = 0;
  // One in 10 RTP packets passes, and no RTCP packet.
  drop_datagrams([&](const Datagram& datagram) {
    if (datagram.source.get_ipv4() != kFirstBrowserHost || datagram.bytes[0] >> 6 != 2)
      return false;
    const bool is_rtcp = datagram.bytes[1] >= 192 && datagram.bytes[1] < 224;
    return is_rtcp || ++packet_count % 10 != 0;
  });
  sample_for(kAttributionTimeout);
  EXPECT_THAT(list_verdicts(), Contains(Pair(VerdictKind::kLoss, HopType::kUplink)));
  EXPECT_EQ(list_verdicts().count({VerdictKind::kUnreachable, HopType::kDownlink}), 0);
}

TEST_P(BrowserVerdictTest, DeadDownlinkIsUnreachableDespiteModerateUplinkLoss) {
  start_browsers();
  size_t datagram_count = 0;
  drop_datagrams([&](const Datagram& datagram) {
    return datagram.destination.get_ipv4() == kFirstBrowserHost ||
           (datagram.source.get_ipv4() == kFirstBrowserHost && ++datagram_count % 5 == 0);
  });
  sample_for(5s);
  EXPECT_THAT(list_verdicts(), Contains(Pair(VerdictKind::kUnreachable, HopType::kDownlink)));
}

TEST_P(BrowserVerdictTest, GatewayWithoutRelaysIsNotReadyUntilOneAnswers) {
  start_browsers();
  const TimePoint heal_time = now() + 20s;
  drop_datagrams([this, heal_time](const Datagram& datagram) {
    const auto [low, high] =
        std::minmax({datagram.source.get_ipv4(), datagram.destination.get_ipv4()});
    return high == kFirstGatewayHost && low != high && now() < heal_time;
  });
  run_for(1s);
  EXPECT_TRUE(is_first_gateway_ready());
  for (MemoryBrowser& browser : browsers_) browser.session.leave_call(now());
  run_for(18s);
  EXPECT_FALSE(is_first_gateway_ready());
  run_for(3s);
  EXPECT_TRUE(is_first_gateway_ready());
}

TEST_P(BrowserVerdictTest, GatewayWithoutRelaysHasAVerdictWithTheCallsThatLeftIt) {
  start_browsers();
  drop_datagrams([&](const Datagram& datagram) {
    const auto [low, high] =
        std::minmax({datagram.source.get_ipv4(), datagram.destination.get_ipv4()});
    return high == kFirstGatewayHost && low != high;
  });
  sample_for(kAttributionTimeout);
  ASSERT_EQ(gateways_[1].get_core().get_status().member_count, 2);
  EXPECT_THAT(list_verdicts(),
              ElementsAre(Pair(VerdictKind::kUnreachable, HopType::kAllRelayLinks)));
  EXPECT_EQ(telemetries_[0].list_verdicts(now()).at(0).detail.calls.size(), 1);
}

TEST_P(BrowserVerdictTest, GatewayThatNoBrowserReachesIsReportedUntilOneDoes) {
  start_browsers();
  // The filter outlives the test's body.
  const auto is_cut = std::make_shared<bool>(true);
  drop_datagrams([is_cut](const Datagram& datagram) {
    return *is_cut && datagram.source.get_ipv4() >= kFirstBrowserHost &&
           datagram.destination.get_ipv4() == kFirstGatewayHost;
  });
  sample_for(kAttributionTimeout);
  ASSERT_EQ(gateways_[1].get_core().get_status().member_count, 2);
  EXPECT_THAT(list_verdicts(),
              ElementsAre(Pair(VerdictKind::kUnreachable, HopType::kAllHomeLinks)));
  EXPECT_EQ(telemetries_[0].list_verdicts(now()).at(0).detail.calls.size(), 1);
  EXPECT_TRUE(telemetries_[0].get_status().is_cut_off_from_browsers);
  *is_cut = false;
  add_browser(0);
  sample_for(4s);
  EXPECT_THAT(telemetries_[0].list_verdicts(now()), IsEmpty());
  EXPECT_FALSE(telemetries_[0].get_status().is_cut_off_from_browsers);
}

TEST_P(BrowserVerdictTest, KnownIssueGatewayWithoutBrowsersThatNoRelayAnswersIsReported) {
  drop_datagrams([](const Datagram& datagram) {
    return datagram.destination.get_ipv4() == kFirstGatewayHost;
  });
  sample_for(kAttributionTimeout);
  testing::expect_known_issue([&] { EXPECT_FALSE(list_verdicts().empty()); });
}

TEST_P(BrowserVerdictTest, BrowsersThatLeaveDoNotCutOffTheirGateway) {
  start_browsers();
  for (MemoryBrowser& browser : browsers_) browser.session.leave_call(now());
  sample_for(kAttributionTimeout);
  EXPECT_THAT(list_verdicts(), IsEmpty());
}

TEST_P(BrowserVerdictTest, BrowsersThatHangAndAreKilledDoNotCutOffTheirGateway) {
  start_browsers();
  for (MemoryBrowser& browser : browsers_) browser.stop_timers();
  drop_datagrams(
      [](const Datagram& datagram) { return datagram.source.get_ipv4() >= kFirstBrowserHost; });
  sample_for(1s);
  for (MemoryBrowser& browser : browsers_) browser.abort_websockets();
  sample_for(kAttributionTimeout);
  for (testing::MemoryGateway& gateway : gateways_)
    ASSERT_EQ(gateway.get_core().get_status().member_count, 0);
  EXPECT_EQ(list_verdicts().count({VerdictKind::kUnreachable, HopType::kAllHomeLinks}), 0);
  EXPECT_FALSE(telemetries_[0].get_status().is_cut_off_from_browsers);
}

TEST_P(BrowserVerdictTest, KnownIssueDownlinkThatDropsAVideoFromItsStartIsLossy) {
  // Only RTP packets of video are that large.
  drop_datagrams([](const Datagram& datagram) {
    return datagram.destination.get_ipv4() == kFirstBrowserHost && datagram.bytes.size() > 500 &&
           datagram.bytes[0] >> 6 == 2;
  });
  MemoryBrowser& receiver = add_browser(0);
  const MemoryBrowser& sender = add_browser(0);
  sample_for(kAttributionTimeout + 2s);
  const size_t audio_count = receiver.received_frames[{sender.member_id, false}].size();
  ASSERT_GT(audio_count, 500);
  ASSERT_GT(drop_count_, audio_count / 20);
  testing::expect_known_issue([&] {
    EXPECT_THAT(list_verdicts(), Contains(Pair(VerdictKind::kLoss, HopType::kDownlink)));
  });
}

TEST_P(BrowserVerdictTest, LatePacketsAreNoLoss) {
  start_browsers();
  size_t datagram_count = 0;
  drop_datagrams([&](const Datagram& datagram) {
    if (datagram.source.get_ipv4() != kFirstBrowserHost || ++datagram_count % 50 != 0) return false;
    network_.deliver_after(800ms, datagram);
    return true;
  });
  sample_for(10s);
  ASSERT_GT(drop_count_, 10);
  EXPECT_THAT(list_verdicts(), IsEmpty());
}

}  // namespace
}  // namespace listcast::gateway
