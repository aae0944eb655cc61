#include "rtp/frame_marker.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "rtp_packets.h"

namespace listcast::rtp {
namespace {

// Returns one letter per packet passed on: k for a keyframe and d otherwise, in upper case at the
// end of a frame.
std::string mark_datagrams(std::string_view codec, const std::vector<Bytes>& datagrams) {
  std::string marks;
  FrameMarker marker(*find_codec(codec), [&](ByteView, PacketFlags flags) {
    marks += (flags.is_keyframe ? "kK" : "dD")[flags.is_end_of_frame];
  });
  for (const Bytes& datagram : datagrams) {
    const std::optional<Packet> packet = parse_packet(datagram);
    packet ? marker.add_packet(*packet) : marker.add_report(datagram);
  }
  return marks;
}

TEST(FrameMarker, MarksEveryPacketOfVp8Keyframe) {
  EXPECT_EQ(
      mark_datagrams(
          "vp8", {make_rtp_packet(1, false, {0x10, 0x00}), make_rtp_packet(1, true, {0x00, 0x01}),
                  make_rtp_packet(2, false, {0x10, 0x01}), make_rtp_packet(2, true, {0x00, 0x00})}),
      "kKdD");
}

TEST(FrameMarker, SkipsVp8DescriptorExtensions) {
  EXPECT_EQ(classify_vp8_payload(Bytes{0x90, 0xf0, 0x81, 0x01, 0x01, 0x01, 0x00}),
            FrameType::kKeyframe);
  EXPECT_EQ(classify_vp8_payload(Bytes{0x90, 0x80, 0x00, 0x01}), FrameType::kDeltaFrame);
  EXPECT_EQ(classify_vp8_payload(Bytes{0x11, 0x00}), FrameType::kDeltaFrame);
  EXPECT_EQ(classify_vp8_payload(Bytes{0x90, 0x80}), FrameType::kDeltaFrame);
}

TEST(FrameMarker, HoldsH264PacketsUntilFrameTypeIsKnown) {
  const Bytes delimiter = {0x09, 0x10};
  const Bytes supplemental_information = {0x06, 0x05};
  EXPECT_EQ(
      mark_datagrams(
          "h264", {make_rtp_packet(1, false, delimiter),
                   make_rtp_packet(1, false, supplemental_information),
                   make_rtp_packet(1, false, {0x7c, 0x85}), make_rtp_packet(1, true, {0x7c, 0x45}),
                   make_rtp_packet(2, false, delimiter), make_rtp_packet(2, true, {0x41, 0x00})}),
      "kkkKdD");
}

TEST(FrameMarker, FindsParameterSetInH264Aggregation) {
  EXPECT_EQ(classify_h264_payload(Bytes{0x18, 0, 2, 0x09, 0x10, 0, 1, 0x67}), FrameType::kKeyframe);
  EXPECT_EQ(classify_h264_payload(Bytes{0x18, 0, 2, 0x09, 0x10, 0, 9, 0x67}),
            FrameType::kUndetermined);
}

TEST(FrameMarker, BoundsHeldPackets) {
  const size_t count = FrameMarker::kMaxHeldPacketCount + 1;
  EXPECT_EQ(mark_datagrams("h264", std::vector(count, make_rtp_packet(1, false, {0x06}))),
            std::string(count, 'd'));
}

TEST(FrameMarker, StartsFrameAtNewTimestampWithoutMarker) {
  EXPECT_EQ(mark_datagrams("vp8", {make_rtp_packet(1, false, {0x10, 0x00}),
                                   make_rtp_packet(2, true, {0x10, 0x01})}),
            "kD");
}

TEST(FrameMarker, KeepsFrameIntactAroundSenderReport) {
  EXPECT_EQ(mark_datagrams("vp8", {make_rtp_packet(1, false, {0x10, 0x00}), make_sender_report(),
                                   make_rtp_packet(1, true, {0x00, 0x00}), make_sender_report()}),
            "kkKD");
}

TEST(FrameMarker, TreatsEachAudioPacketAsFrame) {
  EXPECT_EQ(mark_datagrams("opus", {make_rtp_packet(1, false, {1}), make_rtp_packet(1, true, {1})}),
            "DD");
}

TEST(FrameMarker, PassesExactlyTheValidPacketsOfRandomInputInOrder) {
  SeededRandom random(1);
  for (const Codec& codec : kCodecs) {
    std::vector<Bytes> accepted;
    std::vector<Bytes> passed;
    FrameMarker marker(codec, [&](ByteView datagram, PacketFlags) {
      passed.emplace_back(datagram.begin(), datagram.end());
    });
    for (int index = 0; index < 20000; ++index) {
      Bytes payload(random.draw_below(24));
      random.fill(payload);
      Bytes packet = make_rtp_packet(index / 8, random.draw_below(8) == 0, payload);
      if (random.draw_below(2)) packet[0] = random();
      packet.resize(std::min<size_t>(packet.size(), random.draw_below(60)));
      if (const std::optional<Packet> parsed = parse_packet(packet)) {
        marker.add_packet(*parsed);
        accepted.push_back(encode_packet(*parsed));
      }
    }
    accepted.push_back(make_rtp_packet(0, true, {1}));
    marker.add_packet(parse_packet(accepted.back()).value());
    EXPECT_GT(accepted.size(), 5000U);
    EXPECT_LT(accepted.size(), 15000U);
    EXPECT_TRUE(passed == accepted) << codec.name;
  }
}

}  // namespace
}  // namespace listcast::rtp
