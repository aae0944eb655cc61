// Without a receiver's report, a trace counts only the packets that its stream has lost.
#include "tests/support/loss_report.h"
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

class TraceLossTest : public AttributionTest {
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

  double get_delivery_ratio() const {
    std::set<uint64_t> sequences;
    for (const auto& delivery : receiver->deliveries) sequences.insert(delivery.sequence);
    return static_cast<double>(sequences.size()) / static_cast<double>(sender->next_sequence);
  }

  double get_residual_loss_ratio(TrackId track) {
    for (const auto& trace : get_relay(2).core->get_telemetry().list_traces(network.now, kCall)) {
      if (trace.stream.track == track) {
        return compute_residual_loss_ratio(trace);
      }
    }
    return -1;
  }

  // Sends audio for a minute, with the datagrams that `is_cut` selects dropped for `cut_duration`
  // in every 9.1 s. Returns the highest residual loss of any trace in that time.
  double find_peak_loss_ratio(Duration cut_duration,
                              const std::function<bool(const Datagram&)>& is_cut) {
    sender->payload_size = 100;
    bool is_down = false;
    network.filter = [&](const Datagram& datagram) { return !is_down || !is_cut(datagram); };
    double ratio = -1;
    send_audio(60s, [&](Duration elapsed) {
      is_down = elapsed % 9100ms > 9100ms - cut_duration;
      ratio = std::max(ratio, get_residual_loss_ratio(TrackId{0}));
    });
    network.filter = {};
    return ratio;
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

TEST_F(TraceLossTest, VideoLossOnAnUplinkIsNoLossOfTheSendersAudio) {
  const TestClient& video_receiver = add_client(3);
  drop_video([&](const Datagram& datagram) { return datagram.source == sender->port.address; });
  send_audio(20s, [&](Duration) { send_video(video_receiver); });
  ASSERT_GT(get_delivery_ratio(), 0.995);
  EXPECT_EQ(get_residual_loss_ratio(TrackId{0}), 0);
  const auto traces = get_relay(2).core->get_telemetry().list_traces(network.now, kCall);
  EXPECT_GT(traces.at(0).hops.at(0).residual.get_ratio(), 0.05);
}

TEST_F(TraceLossTest, VideoLossOnADownlinkIsNoLossOfTheReceiversAudio) {
  drop_video(
      [&](const Datagram& datagram) { return datagram.destination == receiver->port.address; });
  send_audio(20s, [&](Duration) { send_video(*receiver); });
  EXPECT_EQ(get_residual_loss_ratio(TrackId{0}), 0);
}

TEST_F(TraceLossTest, PacketsThatADetourDeliversAreNotLost) {
  const double ratio = find_peak_loss_ratio(
      1500ms, [&](const Datagram& datagram) { return crosses_link(datagram, 1, 2); });
  ASSERT_GT(get_delivery_ratio(), 0.995);
  EXPECT_GE(ratio, 0);
  EXPECT_LT(ratio, 0.01);
}

TEST_F(TraceLossTest, PacketsThatTheBackupRelayDeliversAreNotLost) {
  receiver = &add_client(2, 3);
  const double ratio = find_peak_loss_ratio(1s, [&](const Datagram& datagram) {
    return datagram.destination == get_relay(2).peer_port.address;
  });
  ASSERT_GT(get_delivery_ratio(), 0.995);
  EXPECT_GE(ratio, 0);
  EXPECT_LT(ratio, 0.01);
}

TEST_F(TraceLossTest, ReportWithoutDropsBlamesAndNamesNoHop) {
  const Bytes report = testing::encode_flow_loss({kCall, sender->entry.member}, {600, 300});
  ASSERT_TRUE(receiver->primary_status.accepts_loss_reports);
  send_audio(kAttributionTimeout, [&](Duration elapsed) {
    if (elapsed % 1s == 0s)
      receiver->primary_session->send_record(network.now, wire::kLossReportRecord, report);
  });
  EXPECT_THAT(list_hops(), ::testing::IsEmpty());
  const auto snapshot = get_relay(2).core->get_telemetry().take_snapshot(network.now, {});
  EXPECT_EQ(snapshot.degradations.at(0).detail.find_lossy_hop(), std::nullopt);
}

}  // namespace
}  // namespace listcast::relay
