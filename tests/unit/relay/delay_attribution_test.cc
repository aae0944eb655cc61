// A queue that drops nothing causes no verdict on another hop.
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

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
};

TEST_F(DelayAttributionTest, VideoThatWaitsForQueuedFeedbackIsCongestionOfTheUplink) {
  overload_link(receiver->port.uplink);
  EXPECT_THAT(list_hops(VerdictKind::kCongestion),
              ElementsAre(get_home_hop(HopType::kUplink, *receiver)));
}

TEST_F(DelayAttributionTest, VideoThatWaitsForAQueuedDownlinkIsCongestionOfTheDownlink) {
  overload_link(receiver->port.downlink);
  EXPECT_THAT(list_hops(VerdictKind::kCongestion),
              ElementsAre(get_home_hop(HopType::kDownlink, *receiver)));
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

TEST_F(DelayAttributionTest, RelayWhoseClientsSeeNoDelayIsNotSlow) {
  send_audio(2s);
  delay_datagrams(200ms, [&](const Datagram& datagram) {
    return datagram.source == get_relay(1).peer_port.address;
  });
  send_audio(kAttributionTimeout);
  EXPECT_THAT(list_hops(VerdictKind::kSlow), IsEmpty());
}

TEST_F(DelayAttributionTest, RelayWhoseHostDelaysAllDatagramsIsSlow) {
  send_audio(2s);
  delay_datagrams(200ms, [&](const Datagram& datagram) {
    return datagram.source.ip == get_relay(1).peer_port.address.ip;
  });
  send_audio(kAttributionTimeout);
  EXPECT_THAT(list_hops(VerdictKind::kSlow), ElementsAre(get_relay_hop(1)));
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
