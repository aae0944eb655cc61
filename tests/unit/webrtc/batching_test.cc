// How a PeerConnection pads and batches the packets of several senders.
#include <gmock/gmock.h>

#include "base/random.h"
#include "tests/unit/webrtc/browser_stub.h"

namespace listcast::webrtc {
namespace {

constexpr uint32_t kSenderCount = 5;
constexpr ExtensionIds kIds{.mid = 1, .transport_sequence = 3};
const rtp::Codec& opus = *rtp::find_codec("opus");
const rtp::Codec& vp8 = *rtp::find_codec("vp8");

class BatchingTest : public ::testing::TestWithParam<const char*>, public BrowserStub {
 protected:
  void subscribe(std::optional<uint8_t> rtx_payload_type = 97) {
    Offer offer{.extension_ids = kIds};
    std::map<SourceId, std::string> subscriptions;
    for (uint32_t index = 0; index < 2 * kSenderCount; ++index) {
      const PayloadFormat format =
          is_video(index) ? PayloadFormat{&vp8, 96, rtx_payload_type} : PayloadFormat{&opus, 111};
      offer.sections.push_back(
          {.mid = std::to_string(index), .formats = {format}, .extension_ids = kIds});
      subscriptions[{index, 0}] = std::to_string(index);
    }
    connect(offer, GetParam());
    apply_offer(offer, {}, subscriptions);
    connection.confirm_answer();
  }

  static bool is_video(uint32_t index) { return index < kSenderCount; }

  void deliver_packet(uint32_t index, size_t size) {
    Bytes payload(size);
    random_.fill(payload);
    payload[0] = 0x10;
    const uint16_t sequence = ++sequences_[index];
    const Bytes datagram = rtp::encode_packet({true, 96, sequence, sequence, 1, {}, {}, payload});
    connection.send_packet(now, {index, 0}, {.flags = {sequence == 1, true}, .payload = datagram},
                           is_video(index) ? vp8 : opus);
    expected_packets_[index].push_back(payload);
  }

  // Expects each stream's packets unchanged and in order.
  void check_output() {
    for (const Bytes& datagram : receive_packets()) {
      const rtp::Packet packet = rtp::parse_packet(datagram).value_or(rtp::Packet{});
      std::deque<Bytes>& expected = expected_packets_.at(
          rtp::find_extension_element(packet.extension, kIds.mid).front() - '0');
      ASSERT_FALSE(expected.empty());
      EXPECT_TRUE(std::ranges::equal(packet.payload, expected.front()));
      expected.pop_front();
      ByteReader sequence(rtp::find_extension_element(packet.extension, kIds.transport_sequence));
      const uint16_t transport_sequence = rtp::read_big_endian_16(sequence);
      EXPECT_EQ(transport_sequence, ++packet_count_);
      link_free_time_ =
          std::max(link_free_time_, now) + from_seconds(8.0 * (datagram.size() + 44) / link_rate_);
      arrivals_.add_packet(link_free_time_, transport_sequence);
      byte_count_ += datagram.size();
      padding_count_ += datagram.size() - rtp::get_header_size(packet) - packet.payload.size();
    }
  }

  // Each frame has packets of one size, which are 1 ms apart. The gateway runs every 4 ms.
  void run_call(Duration duration, size_t min_video_size) {
    std::array<size_t, kSenderCount> sizes{};
    for (int step = 0; step < duration / 1ms; ++step, now += 1ms) {
      for (uint32_t index = 0; index < kSenderCount; ++index) {
        const int phase = (step + 5 * index * index) % 33;
        if (phase == 0) sizes[index] = min_video_size + random_.draw_below(1201 - min_video_size);
        if (phase < 6 && sizes[index] > 0) deliver_packet(index, sizes[index]);
        if ((step + 3 * index) % 20 == 0)
          deliver_packet(kSenderCount + index, 60 + random_.draw_below(60));
      }
      if (step % 4 == 3) check_output();
    }
  }

  SeededRandom random_{1};
  std::array<uint16_t, 2 * kSenderCount> sequences_{};
  std::array<std::deque<Bytes>, 2 * kSenderCount> expected_packets_;
  ArrivalLog arrivals_;
  double link_rate_ = 1e9;
  TimePoint link_free_time_;
  uint16_t packet_count_ = 0;
  size_t byte_count_ = 0;
  size_t padding_count_ = 0;
};

TEST_P(BatchingTest, SendersShareBatches) {
  subscribe();
  run_call(3s, 950);
  EXPECT_GT(packet_count_, 3400);
  EXPECT_LT(batch_count, 0.3 * packet_count_);
}

TEST_P(BatchingTest, ShortRemaindersOfFramesShareABatch) {
  subscribe();
  check_output();
  const size_t initial_count = batch_count;
  for (uint32_t index = 0; index < kSenderCount; ++index) {
    for (const size_t size : {1200, 1200, 250}) deliver_packet(index, size);
  }
  check_output();
  EXPECT_EQ(packet_count_, 3 * kSenderCount);
  EXPECT_EQ(batch_count - initial_count, 2);
}

TEST_P(BatchingTest, PaddingStaysWithinItsShareOfUnevenPackets) {
  subscribe();
  for (int step = 0; step < 2000; ++step, now += 1ms) {
    for (uint32_t index = 0; index < 2 * kSenderCount; ++index) {
      if (random_.draw_below(2) == 0) deliver_packet(index, 2 + random_.draw_below(300));
    }
    if (step % 4 == 3) check_output();
  }
  EXPECT_GT(padding_count_, 0.02 * byte_count_);
  EXPECT_LE(padding_count_, 0.03 * (byte_count_ - padding_count_));
}

TEST_P(BatchingTest, QueuedPacketIsDueAtOnce) {
  subscribe();
  receive_packets();
  now += 1ms;
  EXPECT_GT(connection.get_next_deadline(), now);
  deliver_packet(0, 1000);
  EXPECT_EQ(connection.get_next_deadline(), now);
}

TEST_P(BatchingTest, LimitedLinkGetsNoPaddingAndItsAudioFirst) {
  subscribe();
  link_rate_ = 2e6;
  for (int step = 0; !connection.get_downlink().get_capacity(); ++step, now += 1ms) {
    ASSERT_LT(step, 2000);
    check_output();
    if (step % 50 == 49) {
      send_packet(rtp::RtcpWriter(1, "")
                      .add_transport_feedback(0, arrivals_.take_feedback())
                      .get_datagram());
    }
    deliver_packet(step % kSenderCount, 400 + step % 50);
  }
  now += 1s;
  while (!receive_packets().empty()) now += 10ms;
  deliver_packet(0, 100);
  deliver_packet(kSenderCount, 90);
  deliver_packet(kSenderCount + 1, 100);
  const std::vector<Bytes> packets = receive_packets();
  ASSERT_EQ(packets.size(), 3);
  EXPECT_EQ(packets[0][1] & 0x7f, 111);
  for (const Bytes& packet : packets) EXPECT_EQ(packet[0] & rtp::kPaddingBit, 0);
}

// The copy has to be exact: other bytes under the same index would reuse a nonce.
TEST_P(BatchingTest, StreamWithoutRtxGetsALostPacketAgain) {
  subscribe(std::nullopt);
  for (const size_t size : {1000, 1010, 1020}) deliver_packet(0, size);
  int index = 0;
  const std::vector<Bytes> packets = receive_packets([&] { return index++ == 1; });
  ASSERT_EQ(packets.size(), 2);
  const rtp::Packet first = rtp::parse_packet(packets[0]).value_or(rtp::Packet{});
  const uint16_t lost_sequence = first.sequence + 1;
  send_packet(rtp::RtcpWriter(1, "").add_nack(first.ssrc, {&lost_sequence, 1}).get_datagram());
  const Bytes datagram = receive_packets().at(0);
  const rtp::Packet copy = rtp::parse_packet(datagram).value_or(rtp::Packet{});
  EXPECT_EQ(std::pair(copy.ssrc, copy.sequence), std::pair(first.ssrc, lost_sequence));
  EXPECT_TRUE(std::ranges::equal(copy.payload, expected_packets_[0][1]));
  EXPECT_EQ(keyframe_request_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Profiles, BatchingTest,
                         ::testing::Values("SRTP_AEAD_AES_128_GCM", "SRTP_AES128_CM_SHA1_80"));

}  // namespace
}  // namespace listcast::webrtc
