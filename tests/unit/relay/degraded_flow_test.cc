// A flow is degraded if, and only if, its own receiver misses its packets.
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

using ::testing::IsEmpty;

class DegradedFlowTest : public AttributionTest {
 protected:
  static constexpr TrackId kVideoTrack{1};

  // Sends a packet of a second track, which fills datagrams of its own.
  void send_video(const TestClient& video_receiver) {
    wire::MediaHeader header{.media_class = wire::MediaClass::kVideo,
                             .track = kVideoTrack,
                             .sequence = video_sequence_++};
    header.receivers.push_back(video_receiver.entry);
    sender->send_media(header, 1100);
    header.is_probe = true;
    if (header.sequence % 50 == 0) sender->send_media(header, 0);
    network.run_for(5ms);
  }

  std::vector<telemetry::Degradation> list_degradations(int relay) {
    return get_relay(relay).core->get_telemetry().take_snapshot(network.now, {}).degradations;
  }

  double get_delivery_ratio() const {
    std::set<uint64_t> sequences;
    for (const auto& delivery : receiver->deliveries) sequences.insert(delivery.sequence);
    return static_cast<double>(sequences.size()) / static_cast<double>(sender->next_sequence);
  }

  double get_residual_loss_ratio(TrackId track) {
    for (const auto& trace : get_relay(2).core->get_telemetry().list_traces(network.now, kCall)) {
      if (trace.stream.track == track) {
        return compute_path_loss_ratio(trace.hops, &telemetry::HopMeasurement::residual);
      }
    }
    return -1;
  }

  // Drops 60% of the datagrams with video that `selects`, which exceeds the budget for repair.
  void drop_video(const std::function<bool(const Datagram&)>& selects) {
    sender->payload_size = 100;
    network.filter = [this, selects](const Datagram& datagram) {
      return !selects(datagram) || datagram.bytes.size() < 1100 || random_.draw_below(10) >= 6;
    };
  }

 private:
  uint64_t video_sequence_ = 0;
  SeededRandom random_{1};
};

TEST_F(DegradedFlowTest, VideoLossOnAnUplinkDoesNotDegradeTheSendersAudio) {
  const TestClient& video_receiver = add_client(3);
  drop_video([&](const Datagram& datagram) { return datagram.source == sender->port.address; });
  send_audio(20s, [&](Duration) { send_video(video_receiver); });
  ASSERT_GT(receiver->deliveries.size(), sender->next_sequence * 0.995);
  EXPECT_THAT(list_degradations(2), IsEmpty());
  EXPECT_EQ(list_degradations(3).at(0).detail.worst_hop, get_home_hop(HopType::kUplink, *sender));
}

TEST_F(DegradedFlowTest, PacketsThatTookAnotherRelayAreNotLostOnALossyUplink) {
  const TestClient& video_receiver = add_client(3);
  drop_video([&](const Datagram& datagram) { return datagram.source == sender->port.address; });
  send_audio(20s, [&](Duration elapsed) {
    if (elapsed == 10500ms) sender->next_sequence += 50;
    send_video(video_receiver);
  });
  EXPECT_THAT(list_degradations(2), IsEmpty());
}

TEST_F(DegradedFlowTest, PacketsOfALongDetourAreNotLostOnALossyUplink) {
  const TestClient& video_receiver = add_client(3);
  drop_video([&](const Datagram& datagram) { return datagram.source == sender->port.address; });
  send_audio(20s, [&](Duration elapsed) {
    if (elapsed == 10500ms) {
      sender->next_sequence += 50;
      network.run_for(1s);
    }
    send_video(video_receiver);
  });
  EXPECT_THAT(list_degradations(2), IsEmpty());
}

TEST_F(DegradedFlowTest, UplinkLossThatTakesMostProbesDegradesItsReceiver) {
  drop_video([&](const Datagram& datagram) { return datagram.source == sender->port.address; });
  sender->payload_size = 1100;
  for (Duration elapsed{}; elapsed < 30s; elapsed += kPacketInterval) {
    // Stands for the loss of two in three audio probes.
    if (elapsed % 6s == 0s) sender->send_probe(*receiver);
    sender->send({receiver});
    network.run_for(kPacketInterval);
  }
  ASSERT_LT(get_delivery_ratio(), 0.9);
  EXPECT_FALSE(list_degradations(2).empty());
}

TEST(UplinkCounterTest, DuplicateHidesNoLoss) {
  telemetry::UplinkCounter counter;
  counter.add_packet({}, /*sequence=*/0, {}, /*is_late=*/false, wire::MediaClass::kAudio);
  for (const uint64_t sequence : {3, 1, 1, 3}) {
    counter.add_packet({}, sequence, {.skipped_record_count = 2}, /*is_late=*/false,
                       wire::MediaClass::kAudio);
  }
  EXPECT_EQ(counter.get_expected_count() - counter.get_received_count(), 1);
}

TEST(UplinkCounterTest, CountsAGapThatOpenedBeforeThePreviousPacketWasRepaired) {
  telemetry::UplinkCounter counter;
  counter.add_packet({}, /*sequence=*/0, {}, /*is_late=*/false, wire::MediaClass::kAudio);
  counter.add_packet({}, /*sequence=*/1, {.skipped_record_count = 3}, /*is_late=*/true,
                     wire::MediaClass::kAudio);
  counter.add_packet({}, /*sequence=*/4, {.skipped_record_count = 3}, /*is_late=*/false,
                     wire::MediaClass::kAudio);
  EXPECT_EQ(counter.get_expected_count() - counter.get_received_count(), 2);
}

TEST_F(DegradedFlowTest, VideoLossOnADownlinkDoesNotDegradeTheReceiversAudio) {
  drop_video(
      [&](const Datagram& datagram) { return datagram.destination == receiver->port.address; });
  send_audio(20s, [&](Duration) { send_video(*receiver); });
  EXPECT_LT(get_residual_loss_ratio(TrackId{0}), 0.01);
  EXPECT_EQ(list_degradations(2).at(0).detail.stream.track, kVideoTrack);
}

TEST_F(DegradedFlowTest, PacketsThatADetourDeliversAreNotLost) {
  sender->payload_size = 100;
  bool is_down = false;
  network.filter = [&](const Datagram& datagram) {
    return !is_down || !crosses_link(datagram, 1, 2);
  };
  send_audio(60s, [&](Duration elapsed) { is_down = elapsed % 9100ms > 7600ms; });
  ASSERT_GT(get_delivery_ratio(), 0.995);
  EXPECT_THAT(list_degradations(2), IsEmpty());
}

TEST_F(DegradedFlowTest, PacketsThatTheBackupRelayDeliversAreNotLost) {
  sender->payload_size = 100;
  receiver = &add_client(2, 3);
  bool is_down = false;
  network.filter = [&](const Datagram& datagram) {
    return !is_down || datagram.destination != get_relay(2).peer_port.address;
  };
  send_audio(60s, [&](Duration elapsed) { is_down = elapsed % 9100ms > 8100ms; });
  ASSERT_GT(get_delivery_ratio(), 0.995);
  EXPECT_THAT(list_degradations(2), IsEmpty());
}

}  // namespace
}  // namespace listcast::relay
