#include <cmath>
#include <set>

#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

// Twenty calls send from relay 1 to relay 3. Relays 2 and 4 offer a detour and a backup.
class CongestedLinkTest : public OverlayTest, public ::testing::WithParamInterface<double> {
 protected:
  static constexpr size_t kCallCount = 20;
  // One packet in four is audio.
  static bool is_audio(uint64_t sequence) { return sequence % 4 == 0; }

  void SetUp() override {
    start_overlay(2, 2);
    for (size_t call = 1; call <= kCallCount; ++call) {
      add_client(1, 2, CallId(call));
      add_client(3, 4, CallId(call));
    }
    network.filter = [this](const MemoryNetwork::Datagram& datagram) {
      return datagram.source != get_relay(1).peer_port.address ||
             datagram.destination != get_relay(3).peer_port.address || cross_bottleneck(datagram);
    };
  }

  // A FIFO of 200 ms. Returns true if it has no limit.
  bool cross_bottleneck(const MemoryNetwork::Datagram& datagram) {
    const auto size = static_cast<double>(datagram.bytes.size());
    offered_bytes += size;
    if (bytes_per_second == 0) return true;
    if (free_time > network.now + 200ms) return false;
    free_time = std::max(free_time, network.now) + from_seconds(size / bytes_per_second);
    network.deliver_after(free_time - network.now + network.delay, datagram);
    return false;
  }

  // Returns the offered bytes per second.
  double send_media(Duration duration) {
    offered_bytes = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      for (size_t index = 0; index < clients.size(); index += 2) {
        TestClient& sender = clients[index];
        sender.send({&clients[index + 1]}, is_audio(sender.next_sequence)
                                               ? wire::MediaClass::kAudio
                                               : wire::MediaClass::kVideo);
      }
      network.run_for(10ms);
    }
    return offered_bytes / to_seconds(duration);
  }

  // Returns the sequence numbers in [first, end) that the receiver of `call_index` lacks.
  std::set<uint64_t> list_missing_packets(size_t call_index, uint64_t first, uint64_t end) const {
    std::set<uint64_t> sequences;
    for (uint64_t sequence = first; sequence < end; ++sequence) sequences.insert(sequence);
    for (const TestClient::Delivery& delivery : clients[2 * call_index + 1].deliveries) {
      sequences.erase(delivery.sequence);
    }
    return sequences;
  }

  double bytes_per_second = 0;
  double offered_bytes = 0;
  TimePoint free_time;
};

INSTANTIATE_TEST_SUITE_P(CapacityRatios, CongestedLinkTest, ::testing::Values(0.95, 0.6));

TEST_P(CongestedLinkTest, ShedsWholeStreamsKeepsAudioAndRoutesAndRecovers) {
  send_media(1s);
  bytes_per_second = GetParam() * send_media(2s);
  send_media(3s);
  const uint64_t first = clients[0].next_sequence;
  for (int round = 0; round < 6; ++round) EXPECT_LT(send_media(2s), 1.15 * bytes_per_second);
  const uint64_t end = clients[0].next_sequence;
  bytes_per_second = 0;
  send_media(2s);
  const uint64_t recovered_first = clients[0].next_sequence;
  send_media(1s);
  network.run_for(100ms);

  // A stream is of use during the half seconds in which it lacks nothing.
  double useful_stream_count = 0;
  for (size_t call = 0; call < kCallCount; ++call) {
    std::set<uint64_t> damaged_intervals;
    for (const uint64_t sequence : list_missing_packets(call, first, end)) {
      EXPECT_FALSE(is_audio(sequence));
      damaged_intervals.insert((sequence - first) / 50);
    }
    useful_stream_count += 1 - static_cast<double>(damaged_intervals.size()) / 24;
    EXPECT_TRUE(list_missing_packets(call, recovered_first, clients[0].next_sequence).empty());
  }
  // Audio takes a quarter of the bytes, and only whole streams count as fitting.
  EXPECT_GE(useful_stream_count, 0.8 * std::floor(kCallCount * (GetParam() - 0.25) / 0.75));
  EXPECT_GT(get_relay(1).get_drop_count(telemetry::DropReason::kLinkCongestion), 0);
  for (const int relay : {2, 4})
    EXPECT_EQ(get_relay(relay).get_counters().received_record_count, 0);
}

}  // namespace
}  // namespace listcast::relay
