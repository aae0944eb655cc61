// The datagram rate between relays, apart from media, is bounded whatever fails.
#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

class ControlTrafficTest : public OverlayTest {
 protected:
  static constexpr int kSiteCount = 3;
  static constexpr int kSiteSize = 27;
  static constexpr int kLastRelay = kSiteCount * kSiteSize;

  void SetUp() override {
    start_overlay(kSiteCount, kSiteSize);
    network.run_for(500ms);
  }

  // Returns the mean number of datagrams per second that a relay sends to others during `run`.
  double measure_datagram_rate(const std::function<void()>& run) {
    const TimePoint start = network.now;
    for (TestRelay& relay : relays) relay.peer_port.datagram_count = 0;
    run();
    double count = 0;
    for (const TestRelay& relay : relays) count += relay.peer_port.datagram_count;
    return count / relays.size() / to_seconds(network.now - start);
  }

  size_t count_failed_links(int relay) {
    const auto links = get_relay(relay).core->get_telemetry().take_snapshot(network.now).links;
    EXPECT_FALSE(links.empty());
    return std::ranges::count(links, false, &telemetry::LinkSnapshot::is_responsive);
  }
};

TEST_F(ControlTrafficTest, IdleRelayWith32LinksSends16DatagramsPerSecond) {
  EXPECT_NEAR(measure_datagram_rate([&] { network.run_for(10s); }), 16, 2);
  EXPECT_EQ(count_failed_links(kSiteSize), 0);
}

TEST_F(ControlTrafficTest, SiteRestartCostsLittleMoreThanItsHandshakes) {
  const double rate = measure_datagram_rate([&] {
    for (int relay = 1; relay <= kSiteSize; ++relay) {
      get_relay(relay).restart();
      network.run_for(150ms);
    }
  });
  EXPECT_LT(rate, 50);
  network.run_for(1s);
  EXPECT_EQ(count_failed_links(kSiteSize), 0);
}

TEST_F(ControlTrafficTest, FlappingMediaLinkCausesBoundedTraffic) {
  TestClient& sender = add_client(2);
  TestClient& receiver = add_client(kSiteSize + 2);
  const double rate = measure_datagram_rate([&] {
    for (int index = 0; index < 10; ++index) {
      measure_stream_gap(sender, receiver, 300ms);
      cut_links([](int source, int target) { return source == kSiteSize + 2 && target == 2; });
      measure_stream_gap(sender, receiver, 200ms);
      network.filter = nullptr;
    }
  });
  EXPECT_LT(rate, 25);
}

TEST_F(ControlTrafficTest, RestartedResponderDoesNotWaitForKeepalives) {
  get_relay(kLastRelay).restart();
  network.run_for(600ms);
  EXPECT_EQ(count_failed_links(kLastRelay), 0);
}

}  // namespace
}  // namespace listcast::relay
