// A queue that drops nothing causes no verdict on another hop.
#include "tests/support/loss_report.h"
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

using ::testing::ElementsAre;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::Lt;
using ::testing::Pair;

constexpr telemetry::PathHop kLinksOfRelay1{telemetry::HopType::kAllRelayLinks, RelayId{1}};

class DelayAttributionTest : public AttributionTest {
 protected:
  // Adds `delay` to the datagrams that satisfy `is_delayed`.
  void delay_datagrams(Duration delay, const std::function<bool(const Datagram&)>& is_delayed) {
    network.filter = [=, this](const Datagram& datagram) {
      if (is_delayed(datagram)) network.deliver_after(network.delay + delay, datagram);
      return !is_delayed(datagram);
    };
  }

  // Like send_audio, with video.
  void send_video(Duration duration, const std::function<void(Duration)>& prepare_packet = {}) {
    wire::MediaHeader header{.media_class = wire::MediaClass::kVideo, .track = TrackId{1}};
    header.receivers.push_back(receiver->entry);
    sender->payload_size = 100;
    send_audio(duration, [&](Duration elapsed) {
      if (prepare_packet) prepare_packet(elapsed);
      header.sequence = sender->next_sequence;
      sender->send_media(header, 100);
    });
  }

  // Sends video while a queue of the receiver's `link` grows to over 1 s, and then drains.
  void overload_link(std::optional<emulation::Link>& link) {
    send_audio(2s);
    link.emplace(emulation::LinkConfig{.bits_per_second = 1e6, .queue_limit = 10s}, 1);
    receiver->payload_size = 100;
    const Bytes cross_traffic(1250);
    send_video(5s, [&](Duration elapsed) {
      receiver->send({sender});
      for (int index = 0; index < 10 && elapsed < 300ms; ++index) {
        link->send_packet(network.now, {.bytes = cross_traffic}, [](const auto&...) {});
      }
    });
  }

  std::vector<PathHop> list_hops_degraded_by_overload(std::optional<emulation::Link>& link) {
    wire::MediaHeader probe{.media_class = wire::MediaClass::kVideo, .track = TrackId{1}};
    probe.is_probe = true;
    probe.receivers.push_back(receiver->entry);
    sender->send_media(probe, 0);
    overload_link(link);
    link.reset();
    receiver->primary_session->send_record(
        network.now, wire::kLossReportRecord,
        testing::encode_flow_loss({kCall, sender->entry.member, probe.track}, {1000, 20}));
    network.run_for(100ms);
    sender->send_media(probe, 0);
    network.run_for(100ms);
    const auto snapshot = get_relay(2).core->get_telemetry().take_snapshot(network.now, {});
    std::vector<PathHop> hops;
    hops.reserve(snapshot.degradations.size());
    for (const auto& row : snapshot.degradations)
      hops.push_back(row.detail.find_lossy_hop().value_or(PathHop{}));
    return hops;
  }

  // Returns the delays in the receiver's uplink and downlink of the only `congestion` verdict.
  std::pair<Duration, Duration> get_congestion_delays() {
    EXPECT_THAT(list_hops(VerdictKind::kCongestion),
                ElementsAre(get_home_hop(HopType::kClientQueue, *receiver)));
    for (const auto& verdict : get_relay(2).core->get_telemetry().list_verdicts(network.now, {})) {
      if (verdict.key.kind == VerdictKind::kCongestion) return verdict.detail.max_queue_delays;
    }
    return {};
  }

  // Translates the sender's address to `local_address`, and delays all other output of relay 1.
  void delay_host_beside_local_client(const SocketAddress& local_address) {
    Duration host_delay = 0ms;
    network.filter = [&](Datagram datagram) {
      Duration delay = network.delay;
      if (datagram.source == sender->port.address) {
        datagram.source = local_address;
      } else if (datagram.destination == local_address) {
        datagram.destination = sender->port.address;
      } else if (datagram.source.ip == get_relay(1).client_port.address.ip) {
        delay += host_delay;
      }
      network.deliver_after(delay, datagram);
      return false;
    };
    send_audio(2s);
    host_delay = 200ms;
    send_audio(kAttributionTimeout);
    network.filter = {};
  }
};

TEST_F(DelayAttributionTest, VideoThatWaitsForQueuedFeedbackIsCongestionWithTheUplinksDelay) {
  overload_link(receiver->port.uplink);
  EXPECT_THAT(get_congestion_delays(), Pair(Gt(500ms), Lt(20ms)));
}

TEST_F(DelayAttributionTest, DegradationByQueuedFeedbackNamesTheQueue) {
  EXPECT_THAT(list_hops_degraded_by_overload(receiver->port.uplink),
              ElementsAre(get_home_hop(HopType::kClientQueue, *receiver)));
}

TEST_F(DelayAttributionTest, DegradationByAQueuedDownlinkNamesTheQueue) {
  EXPECT_THAT(list_hops_degraded_by_overload(receiver->port.downlink),
              ElementsAre(get_home_hop(HopType::kClientQueue, *receiver)));
}

TEST_F(DelayAttributionTest, VideoThatWaitsForAQueuedDownlinkIsCongestionWithItsDelay) {
  overload_link(receiver->port.downlink);
  EXPECT_THAT(get_congestion_delays(), Pair(Lt(20ms), Gt(500ms)));
}

TEST_F(DelayAttributionTest, VideoForAnIdleClientWhoseUplinkIsDownIsNoCongestion) {
  send_audio(2s);
  network.run_for(4s);
  network.filter = [&](const Datagram& datagram) {
    return datagram.source != receiver->port.address;
  };
  send_video(2s);
  ASSERT_GE(get_relay(2).get_drop_count(telemetry::DropReason::kDownlinkCongestion), 2);
  EXPECT_THAT(list_hops(VerdictKind::kCongestion), IsEmpty());
}

TEST_F(DelayAttributionTest, DelayOfARelaysLinksDoesNotNameTheRelay) {
  send_audio(2s);
  delay_datagrams(200ms, [&](const Datagram& datagram) {
    return datagram.source == get_relay(1).peer_port.address;
  });
  send_audio(kAttributionTimeout);
  EXPECT_THAT(list_hops(VerdictKind::kSlow), ElementsAre(kLinksOfRelay1));
}

TEST_F(DelayAttributionTest, LinksOfAHostThatDelaysAllDatagramsAreSlow) {
  send_audio(2s);
  delay_datagrams(200ms, [&](const Datagram& datagram) {
    return datagram.source.ip == get_relay(1).peer_port.address.ip;
  });
  send_audio(kAttributionTimeout);
  EXPECT_THAT(list_hops(VerdictKind::kSlow), ElementsAre(kLinksOfRelay1));
}

TEST_F(DelayAttributionTest, LocalClientDoesNotHideTheDelayOfItsHost) {
  delay_host_beside_local_client(get_relay(1).client_port.address.with_port(50'000));
  EXPECT_THAT(list_hops(VerdictKind::kSlow), ElementsAre(kLinksOfRelay1));
}

TEST_F(DelayAttributionTest, ClientInAContainerDoesNotHideTheDelayOfItsHost) {
  delay_host_beside_local_client(SocketAddress::from_ipv4(0xac110002, 50'000));
  EXPECT_THAT(list_hops(VerdictKind::kSlow), ElementsAre(kLinksOfRelay1));
}

// The client waits for the answer to its first datagram, and reports a silence meanwhile.
TEST_F(DelayAttributionTest, SilenceReportsFromAnUplinksQueueAreNoOutageOfTheDownlink) {
  for (const Duration phase : {0ms, 130ms, 130ms, 130ms}) {
    network.filter = {};
    send_audio(2s);
    network.run_for(3s + phase);
    delay_datagrams(
        900ms, [&](const Datagram& datagram) { return datagram.source == sender->port.address; });
    send_audio(4s);
    network.run_for(3s);
  }
  EXPECT_THAT(list_hops(VerdictKind::kUnreachable), IsEmpty());
}

}  // namespace
}  // namespace listcast::relay
