#include "lab/browser/jitter_buffer.h"

#include <gmock/gmock.h>

#include "lab/browser/peer_connection.h"

namespace listcast::browser {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr uint32_t kSsrc = 2;
constexpr uint8_t kRtxPayloadType = 97;
constexpr uint8_t kRedPayloadType = 63;

// A stream whose packet number N has the data {N}. Its sequence numbers wrap after packet 5.
class Stream {
 public:
  explicit Stream(bool is_video)
      : buffer({&get_codec(is_video), get_codec(is_video).payload_type, kRtxPayloadType, "",
                kRedPayloadType},
               kSsrc,
               [this](const ReceivedPacket& packet) { released.push_back(packet.data[0]); }) {
    Packetizer packetizer(kSsrc);
    for (uint8_t number = 0; number < 200; ++number) {
      const Bytes data{number};
      rtp::Packet packet = packetizer.packetize_media(
          now + number * 20ms,
          {.is_video = is_video, .is_keyframe = number % 100 == 0, .data = data});
      packet.sequence = kFirstSequence + number;
      datagrams_.push_back(rtp::encode_packet(packet));
    }
  }

  rtp::Packet get_packet(size_t number) const {
    return rtp::parse_packet(datagrams_[number]).value_or(rtp::Packet{});
  }

  void add_packets(std::initializer_list<size_t> numbers) {
    for (const size_t number : numbers) buffer.handle_packet(now, get_packet(number));
  }

  void add_retransmission(size_t number) {
    const rtp::Packet original = get_packet(number);
    Bytes payload{static_cast<uint8_t>(original.sequence >> 8),
                  static_cast<uint8_t>(original.sequence)};
    payload.insert(payload.end(), original.payload.begin(), original.payload.end());
    buffer.handle_packet(now,
                         {.payload_type = kRtxPayloadType, .ssrc = kSsrc + 1, .payload = payload});
  }

  // Returns the requests that are due after `duration`.
  rtp::RtcpContent advance_time(Duration duration) {
    now += duration;
    rtp::RtcpWriter writer(1, "");
    if (now >= buffer.get_next_deadline()) buffer.handle_timeout(now, 30ms, writer);
    return rtp::parse_rtcp(writer.get_datagram()).value_or(rtp::RtcpContent{});
  }

  static constexpr uint16_t kFirstSequence = 65530;

  TimePoint now{1h};
  std::vector<int> released;
  JitterBuffer buffer;

 private:
  std::vector<Bytes> datagrams_;
};

TEST(JitterBufferTest, WaitsSixtyMillisecondsForAudioAndDiscardsLatePackets) {
  Stream stream(/*is_video=*/false);
  stream.add_packets({0, 0, 2, 2});
  EXPECT_THAT(stream.advance_time(59ms).missing_packets, IsEmpty());
  EXPECT_THAT(stream.released, ElementsAre(0));
  stream.advance_time(1ms);
  stream.add_packets({1, 3});
  EXPECT_THAT(stream.released, ElementsAre(0, 2, 3));
}

TEST(JitterBufferTest, RecoversAudioFromRedundancy) {
  Stream stream(/*is_video=*/false);
  stream.add_packets({0});
  rtp::RedEncoder encoder;
  encoder.add_packet(stream.get_packet(1));
  rtp::Packet packet = stream.get_packet(2);
  const Bytes payload = encoder.encode_payload(packet, 1, 1200);
  packet.payload_type = kRedPayloadType;
  packet.payload = payload;
  stream.buffer.handle_packet(stream.now, packet);
  EXPECT_THAT(stream.released, ElementsAre(0, 1, 2));
}

TEST(JitterBufferTest, RequestsVideoOncePerRoundTripUntilItIsRetransmitted) {
  Stream stream(/*is_video=*/true);
  stream.add_packets({0, 2});
  const auto request = ElementsAre(Pair(kSsrc, Stream::kFirstSequence + 1));
  EXPECT_THAT(stream.advance_time(0ms).missing_packets, request);
  EXPECT_THAT(stream.advance_time(30ms).missing_packets, IsEmpty());
  EXPECT_THAT(stream.advance_time(30ms).missing_packets, request);
  stream.add_retransmission(1);
  EXPECT_THAT(stream.released, ElementsAre(0, 1, 2));
  EXPECT_EQ(stream.buffer.get_next_deadline(), kNever);
}

TEST(JitterBufferTest, RequestsAKeyframeAfterFourHundredMilliseconds) {
  Stream stream(/*is_video=*/true);
  stream.add_packets({0, 2});
  EXPECT_THAT(stream.advance_time(399ms).keyframe_request_ssrcs, IsEmpty());
  EXPECT_THAT(stream.released, ElementsAre(0));
  EXPECT_THAT(stream.advance_time(1ms).keyframe_request_ssrcs, ElementsAre(kSsrc));
  stream.add_packets({100});
  EXPECT_THAT(stream.advance_time(1s).keyframe_request_ssrcs, IsEmpty());
  EXPECT_THAT(stream.released, ElementsAre(0, 2, 100));
}

TEST(JitterBufferTest, ReleasesEachTimelyPacketOnceAndInOrder) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SeededRandom random(seed);
    Stream stream(/*is_video=*/true);
    stream.add_packets({0});
    std::set<int> expected{0};
    // By arrival time in milliseconds. No copy is later than the timeout.
    std::multimap<uint64_t, int> arrivals;
    for (int number = 1; number < 200; ++number) {
      for (uint64_t copy_count = random.draw_below(3); copy_count > 0; --copy_count) {
        arrivals.emplace(5 * number + random.draw_below(300), number);
        expected.insert(number);
      }
    }
    const TimePoint start_time = stream.now;
    for (const auto& [time_ms, number] : arrivals) {
      stream.advance_time(start_time + time_ms * 1ms - stream.now);
      random.draw_below(2) == 0 ? stream.add_retransmission(number)
                                : stream.add_packets({size_t(number)});
    }
    stream.advance_time(JitterBuffer::kVideoTimeout);
    EXPECT_THAT(stream.released, testing::ElementsAreArray(expected)) << "seed " << seed;
  }
}

TEST(FindBitRateTest, ReadsTheEstimateOfACompoundPacket) {
  rtp::RtcpWriter writer(1, "name");
  const auto find_bit_rate = [](ByteView datagram) {
    return rtp::parse_rtcp(datagram).value_or(rtp::RtcpContent{}).bit_rate;
  };
  EXPECT_EQ(find_bit_rate(writer.add_picture_loss(2).get_datagram()), std::nullopt);
  EXPECT_EQ(find_bit_rate(writer.add_bit_rate(2, 1'600'000).get_datagram()), 1'600'000);
}

}  // namespace
}  // namespace listcast::browser
