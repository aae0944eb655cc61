// What a PeerConnection does with profiles, header extensions and the order of simulcast layers.
#include <gmock/gmock.h>

#include "tests/support/h264_units.h"
#include "tests/unit/webrtc/browser_stub.h"

namespace listcast::webrtc {
namespace {

using ::testing::ElementsAre;
using ::testing::ElementsAreArray;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr SourceId kSource{7, 0};
const rtp::Codec& vp8 = *rtp::find_codec("vp8");
const rtp::Codec& h264 = *rtp::find_codec("h264");

Offer make_offer(const std::vector<PayloadFormat>& formats, const ExtensionIds& ids = {.mid = 1},
                 const std::vector<std::string>& rids = {}) {
  return {.extension_ids = ids,
          .sections = {{.mid = "0", .formats = formats, .extension_ids = ids, .rids = rids}}};
}

Bytes make_vp8_keyframe(uint8_t width) {
  return {0x10, 0, 0, 0, 0x9d, 0x01, 0x2a, width, 0, 100, 0};
}

class VideoReceiver : public BrowserStub {
 public:
  explicit VideoReceiver(const Offer& offer) {
    connect(offer);
    apply_offer(offer, {}, {{kSource, "0"}});
    connection.confirm_answer();
  }

  // Returns what the browser gets.
  std::vector<Bytes> deliver_packet(const rtp::Codec& codec, const Bytes& datagram,
                                    bool is_keyframe = true) {
    connection.send_packet(now, kSource, {.flags = {is_keyframe, true}, .payload = datagram},
                           codec);
    now += 10ms;
    return receive_packets();
  }

  std::vector<int> list_payload_types(const std::vector<Bytes>& payloads) {
    std::vector<int> types;
    for (uint16_t sequence = 0; const Bytes& payload : payloads) {
      const Bytes datagram = rtp::encode_packet({true, 97, ++sequence, 0, 1, {}, {}, payload});
      for (const Bytes& packet : deliver_packet(h264, datagram)) types.push_back(packet[1] & 0x7f);
    }
    return types;
  }
};

const PayloadFormat kBaselineFormat{.codec = &h264, .payload_type = 100};
const PayloadFormat kHighFormat{
    .codec = &h264, .payload_type = 102, .profile = rtp::H264Profile::kHigh};

TEST(VideoFormatTest, H264UsesTheLowestProfileThatDecodesTheStream) {
  const Bytes delimiter = {0x09, 0x10};
  VideoReceiver receiver(make_offer({kBaselineFormat, kHighFormat}));
  EXPECT_THAT(receiver.list_payload_types({delimiter, testing::kHighSps, testing::kPSlice,
                                           testing::kBaselineSps, testing::kPSlice}),
              ElementsAre(102, 102, 100, 100));
  EXPECT_THAT(receiver.decoding_problems, IsEmpty());
}

TEST(VideoFormatTest, WithheldH264ResumesWithoutASequenceGapInASectionThatPrefersVp8) {
  VideoReceiver receiver(make_offer({{&vp8, 96}, kBaselineFormat}));
  const auto deliver_keyframe = [&](uint16_t sequence) {
    const std::vector<Bytes> packets = receiver.deliver_packet(
        h264, rtp::encode_packet({true, 97, sequence, sequence, 1, {}, {}, testing::kBaselineSps}));
    return rtp::parse_packet(packets.at(0)).value_or(rtp::Packet{}).sequence;
  };
  const uint16_t first_sequence = deliver_keyframe(1);
  receiver.connection.handle_gap(kSource, {.count = 99, .reason = GapReason::kSkipped});
  EXPECT_EQ(deliver_keyframe(101), static_cast<uint16_t>(first_sequence + 1));
}

TEST(VideoFormatTest, BaselineReceiverGetsNoHighProfileAndLearnsWhy) {
  VideoReceiver receiver(make_offer({kBaselineFormat}));
  EXPECT_THAT(receiver.list_payload_types({testing::kHighSps, testing::kPSlice}), IsEmpty());
  EXPECT_THAT(receiver.decoding_problems, ElementsAre(HasSubstr("High profile")));
}

TEST(VideoFormatTest, ReceiverOfBFramesLearnsWhy) {
  VideoReceiver receiver(make_offer({kHighFormat}));
  receiver.list_payload_types({testing::kHighSps, testing::kBSlice, testing::kBSlice});
  EXPECT_THAT(receiver.decoding_problems, ElementsAre(HasSubstr("B-frames")));
}

TEST(VideoFormatTest, ExtensionsTravelFromEndToEndUnderEachSidesIds) {
  const ExtensionIds sender_ids{.mid = 1, .orientation = 20, .color_space = 3, .capture_time = 4};
  const Bytes orientation = {1};
  const Bytes color_space(28, 2);
  const Bytes capture_time(16, 3);
  BrowserStub sender;
  sender.connect(make_offer({{&vp8, 96}}, sender_ids));
  sender.apply_offer(make_offer({{&vp8, 96}}, sender_ids), {"0"});
  rtp::ExtensionWriter extension;
  extension.add_element(sender_ids.mid, as_bytes("0"));
  extension.add_element(sender_ids.orientation, orientation);
  extension.add_element(sender_ids.color_space, color_space);
  extension.add_element(sender_ids.capture_time, capture_time);
  sender.send_packet(
      rtp::encode_packet({true, 96, 1, 0, 1, {}, extension.get_extension(), make_vp8_keyframe(9)}));

  for (const uint8_t mid_id : {1, 15}) {
    for (const bool allows_mixed_forms : {false, true}) {
      const ExtensionIds ids{mid_id, 0, 0, 2, 0, 5, 6, 7, allows_mixed_forms};
      VideoReceiver receiver(make_offer({{&vp8, 96, 97}}, ids));
      std::vector<Bytes> packets = receiver.deliver_packet(vp8, sender.track_payloads.at(0));
      const rtp::Packet original = rtp::parse_packet(packets.at(0)).value_or(rtp::Packet{});
      receiver.send_packet(
          rtp::RtcpWriter(1, "").add_nack(original.ssrc, {&original.sequence, 1}).get_datagram());
      packets.push_back(receiver.receive_packets().at(0));
      const bool can_send_hdr = mid_id > 14 || allows_mixed_forms;
      for (uint8_t transport_sequence = 1; const Bytes& datagram : packets) {
        const auto find_element = [&](uint8_t id) {
          const ByteView value = rtp::find_extension_element(
              rtp::parse_packet(datagram).value_or(rtp::Packet{}).extension, id);
          return Bytes(value.begin(), value.end());
        };
        EXPECT_EQ(datagram[12], can_send_hdr ? 0x10 : 0xbe);
        EXPECT_THAT(find_element(ids.mid), ElementsAre('0'));
        EXPECT_THAT(find_element(ids.transport_sequence), ElementsAre(0, transport_sequence++));
        EXPECT_EQ(find_element(ids.orientation), orientation);
        EXPECT_EQ(find_element(ids.color_space), Bytes(can_send_hdr ? 28 : 4, 2));
        EXPECT_EQ(find_element(ids.capture_time), capture_time);
      }
    }
  }
}

TEST(VideoFormatTest, ReceiverWithoutTheOrientationExtensionLearnsEachRotation) {
  for (const uint8_t orientation_id : {0, 5}) {
    VideoReceiver receiver(make_offer({{&vp8, 96}}, {.mid = 1, .orientation = orientation_id}));
    const std::pair<Bytes, bool> frames[] = {
        {{1}, true}, {{}, false}, {{1}, false}, {{3}, false}, {{}, true}};
    for (uint16_t sequence = 0; const auto& [orientation, is_keyframe] : frames) {
      rtp::ExtensionWriter extension;
      extension.add_element(rtp::kTrackOrientationId, orientation);
      receiver.deliver_packet(
          vp8,
          rtp::encode_packet(
              {true, 96, ++sequence, 0, 1, {}, extension.get_extension(), make_vp8_keyframe(9)}),
          is_keyframe);
    }
    const std::vector<int> expected =
        orientation_id == 0 ? std::vector{90, 270, 0} : std::vector<int>{};
    EXPECT_EQ(receiver.rotations, expected);
  }
}

TEST(VideoFormatTest, LayersAscendBySizeWhateverTheOrderOfRidsAndOfFirstKeyframes) {
  const Offer offer = make_offer({{&vp8, 96}}, {.mid = 1, .rid = 2}, {"0", "1", "2"});
  std::array<size_t, 3> expected_layers = {0, 1, 2};
  do {
    std::array<size_t, 3> start_order = {0, 1, 2};
    do {
      BrowserStub sender;
      sender.connect(offer);
      sender.apply_offer(offer, {"0"});
      const auto send_keyframe = [&](size_t index, uint16_t sequence) {
        rtp::ExtensionWriter extension;
        extension.add_element(1, as_bytes("0"));
        extension.add_element(2, as_bytes(offer.sections[0].rids[index]));
        sender.send_packet(rtp::encode_packet({true,
                                               96,
                                               sequence,
                                               sequence,
                                               static_cast<uint32_t>(10 + index),
                                               {},
                                               extension.get_extension(),
                                               make_vp8_keyframe(40 << expected_layers[index])}));
        return sender.last_layer;
      };
      for (const size_t index : start_order) send_keyframe(index, 1);
      const std::array layers = {send_keyframe(0, 2), send_keyframe(1, 2), send_keyframe(2, 2)};
      EXPECT_THAT(layers, ElementsAreArray(expected_layers));
      sender.now += 1s;
      sender.connection.request_keyframe(sender.now, "0", expected_layers[0]);
      std::vector<uint32_t> requested_ssrcs;
      for (const Bytes& packet : sender.receive_packets()) {
        std::ranges::copy(
            rtp::parse_rtcp(packet).value_or(rtp::RtcpContent{}).keyframe_request_ssrcs,
            std::back_inserter(requested_ssrcs));
      }
      EXPECT_THAT(requested_ssrcs, ElementsAre(10));
    } while (std::ranges::next_permutation(start_order).found);
  } while (std::ranges::next_permutation(expected_layers).found);
}

}  // namespace
}  // namespace listcast::webrtc
