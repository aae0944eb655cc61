// Retransmission on each hop, and the switch and replay when a hop becomes suspect.
#include <set>

#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

// The sender is on relay 1. The receiver is on relay 3, with backup 4.
class RepairTest : public OverlayTest {
 protected:
  // One audio packet and then video packets, every 20 ms.
  static constexpr uint64_t kPacketsPerInterval = 4;

  void SetUp() override {
    start_overlay(2, 2);
    sender = &add_client(1, 2);
    receiver = &add_client(3, 4);
    send_media(2s);
  }

  void send_media(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms / kPacketsPerInterval) {
      sender->send({receiver}, is_audio(sender->next_sequence) ? wire::MediaClass::kAudio
                                                               : wire::MediaClass::kVideo);
      network.run_for(20ms / kPacketsPerInterval);
    }
  }

  static bool is_audio(uint64_t sequence) { return sequence % kPacketsPerInterval == 0; }

  size_t count_missing_packets() {
    network.run_for(1s);
    std::set<uint64_t> sequences;
    for (const auto& delivery : receiver->deliveries) sequences.insert(delivery.sequence);
    return sender->next_sequence - sequences.size();
  }

  Duration get_audio_gap() const {
    Duration gap{};
    std::set<uint64_t> sequences;
    TimePoint previous = receiver->deliveries[0].time;
    for (const auto& delivery : receiver->deliveries) {
      if (!is_audio(delivery.sequence) || !sequences.insert(delivery.sequence).second) continue;
      gap = std::max(gap, delivery.time - std::exchange(previous, delivery.time));
    }
    return gap;
  }

  TestClient* sender = nullptr;
  TestClient* receiver = nullptr;
};

TEST_F(RepairTest, LossOnEveryHopIsRepaired) {
  SeededRandom random(1);
  network.filter = [&](const MemoryNetwork::Datagram&) { return random.draw_below(100) >= 5; };
  send_media(10s);
  EXPECT_EQ(count_missing_packets(), 0);
}

TEST_F(RepairTest, FullReceiveBufferSuspendsTheRepairOfVideoOnly) {
  get_relay(3).core->set_backlog(network.now, {.buffer_fill = 0.9});
  get_relay(3).core->set_backlog(network.now, {});
  const uint64_t first_sequence = sender->next_sequence;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.destination != receiver->port.address;
  };
  send_media(40ms);
  network.filter = nullptr;
  send_media(200ms);
  EXPECT_GT(count_missing_packets(), 0);
  EXPECT_EQ(get_relay(3).get_drop_count(telemetry::DropReason::kOverload), 0);
  std::set<uint64_t> sequences;
  for (const auto& delivery : receiver->deliveries) sequences.insert(delivery.sequence);
  for (uint64_t sequence = first_sequence; sequence < sender->next_sequence; ++sequence) {
    EXPECT_TRUE(!is_audio(sequence) || sequences.contains(sequence)) << sequence;
  }
}

TEST_F(RepairTest, SilentEgressLosesNoPacket) {
  get_relay(3).set_stopped(true);
  send_media(2s);
  EXPECT_EQ(count_missing_packets(), 0);
  EXPECT_LE(get_audio_gap(), 100ms + 6 * network.delay) << "the flow has three hops each way";
  EXPECT_TRUE(receiver->dropped_sequences.empty());
}

TEST_F(RepairTest, EgressThatFailsAfterItAcknowledgedLosesNoPacket) {
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source != get_relay(3).client_port.address;
  };
  send_media(40ms);
  get_relay(3).set_stopped(true);
  send_media(2s);
  EXPECT_EQ(count_missing_packets(), 0);
}

TEST_F(RepairTest, OneWayCutOfTheDownlinkLosesNoPacket) {
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source != get_relay(3).client_port.address;
  };
  send_media(2s);
  EXPECT_EQ(count_missing_packets(), 0);
}

TEST_F(RepairTest, ReplaysThatAnOverloadSkipsLeaveTheBudgetForALaterFailure) {
  const auto cut_uplink = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source != receiver->port.address;
  };
  for (int round = 0; round < 4; ++round) {
    get_relay(3).core->set_backlog(network.now, {.age = 450ms});
    get_relay(3).core->set_backlog(network.now, {});
    network.filter = cut_uplink;
    send_media(400ms);
    network.filter = nullptr;
    send_media(60ms);
  }
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source != get_relay(3).client_port.address;
  };
  send_media(2s);
  EXPECT_EQ(count_missing_packets(), 0);
}

TEST_F(RepairTest, OneWayCutOfTheRelayLinkLosesNoPacket) {
  cut_links([](int source, int destination) { return source == 1 && destination == 3; });
  send_media(2s);
  EXPECT_EQ(count_missing_packets(), 0);
}

TEST_F(RepairTest, FalseFailureLosesNoPacketEvenIfTheBackupLacksTheAttachment) {
  receiver = &add_client(3);
  receiver->entry.backup = RelayId{4};
  sender->next_sequence = 0;
  for (int round = 0; round < 5; ++round) {
    send_media(1s);
    network.filter = [&](const MemoryNetwork::Datagram& datagram) {
      return datagram.source != receiver->port.address;
    };
    send_media(180ms);
    network.filter = nullptr;
  }
  EXPECT_EQ(count_missing_packets(), 0);
  EXPECT_GT(get_relay(4).get_counters().received_record_count, 0);
}

TEST_F(RepairTest, SlowLinkIsBypassedAndUsedAgainOnceItRecovers) {
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.source != get_relay(1).peer_port.address ||
        datagram.destination != get_relay(3).peer_port.address) {
      return true;
    }
    network.deliver_after(network.delay + 90ms, datagram);
    return false;
  };
  const auto measure_delay = [&] {
    const uint64_t sequence = sender->next_sequence;
    const TimePoint send_time = network.now;
    send_media(200ms);
    const auto delivery =
        std::ranges::find(receiver->deliveries, sequence, &TestClient::Delivery::sequence);
    return delivery != receiver->deliveries.end() ? delivery->time - send_time : Duration::max();
  };
  send_media(1s);
  for (int round = 0; round < 30; ++round) ASSERT_LE(measure_delay(), 4 * network.delay);
  network.filter = nullptr;
  send_media(15s);
  EXPECT_EQ(measure_delay(), 3 * network.delay);
  EXPECT_EQ(count_missing_packets(), 0);
}

TEST_F(RepairTest, VideoThatExpiresBehindThePacerIsReported) {
  receiver->primary_session->send_record(network.now, wire::kDownlinkControlRecord,
                                         wire::encode_downlink_control({.pacing_rate_kbps = 1000}));
  send_media(3s);
  const size_t missing_count = count_missing_packets();
  EXPECT_GT(missing_count, 100);
  EXPECT_EQ(receiver->dropped_sequences.size(), missing_count);
  EXPECT_TRUE(std::ranges::none_of(receiver->dropped_sequences, is_audio));
}

}  // namespace
}  // namespace listcast::relay
