#include <gmock/gmock.h>

#include "base/random.h"
#include "rtp/codec.h"
#include "rtp/red.h"
#include "tests/support/h264_units.h"

namespace listcast::rtp {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(SplitPayloadTest, OnlyFirstVp8FragmentStartsFrame) {
  EXPECT_THAT(
      split_vp8_payload(Bytes{0x90, 0x80, 7, 1, 2, 3, 4, 5}, 5),
      ElementsAre(Bytes{0x90, 0x80, 7, 1}, Bytes{0x80, 0x80, 7, 2, 3}, Bytes{0x80, 0x80, 7, 4, 5}));
}

TEST(SplitPayloadTest, H264UnitsAggregatesAndFragmentsBecomeFragments) {
  EXPECT_THAT(split_h264_payload(Bytes{0x65, 1, 2, 3, 4}, 4),
              ElementsAre(Bytes{0x7c, 0x85, 1, 2}, Bytes{0x7c, 0x45, 3, 4}));
  EXPECT_THAT(split_h264_payload(Bytes{0x18, 0, 2, 0x67, 9, 0, 5, 0x65, 1, 2, 3, 4}, 4),
              ElementsAre(Bytes{0x67, 9}, Bytes{0x7c, 0x85, 1, 2}, Bytes{0x7c, 0x45, 3, 4}));
  EXPECT_THAT(split_h264_payload(Bytes{0x7c, 0x45, 1, 2, 3, 4}, 4),
              ElementsAre(Bytes{0x7c, 0x05, 1, 2}, Bytes{0x7c, 0x45, 3, 4}));
  // STAP-B belongs to the interleaved mode.
  EXPECT_THAT(split_h264_payload(Bytes{0x19, 1, 2, 3, 4}, 4), IsEmpty());
}

TEST(H264SyntaxTest, ReadsProfileAndSize) {
  EXPECT_EQ(find_h264_profile(testing::kBaselineSps), H264Profile::kBaseline);
  EXPECT_EQ(find_h264_profile(testing::kHighSps), H264Profile::kHigh);
  EXPECT_EQ(find_h264_profile(testing::kHigh444Sps), H264Profile::kHigh444);
  EXPECT_EQ(find_h264_profile(testing::kPSlice), std::nullopt);
  EXPECT_EQ(read_h264_pixel_count(testing::kBaselineSps), 320 * 192);
  EXPECT_EQ(read_h264_pixel_count(testing::kHighSps), 1280 * 720);
  EXPECT_EQ(read_h264_pixel_count(testing::kHigh444Sps), 640 * 480);
  EXPECT_EQ(read_h264_pixel_count(ByteView(testing::kHighSps).first(7)), 0);
}

TEST(H264SyntaxTest, FindsBSlicesInUnitsAggregatesAndFirstFragments) {
  EXPECT_TRUE(starts_b_slice(testing::kBSlice));
  EXPECT_TRUE(starts_b_slice(Bytes{0x18, 0, 2, 0x09, 0x50, 0, 2, 0x01, 0x9e}));
  EXPECT_TRUE(starts_b_slice(Bytes{0x1c, 0x81, 0x9e}));
  EXPECT_FALSE(starts_b_slice(Bytes{0x1c, 0x01, 0x9e}));
  EXPECT_FALSE(starts_b_slice(testing::kPSlice));
}

TEST(RedTest, EncodesTheFormatOfRfc2198) {
  RedEncoder encoder;
  encoder.add_packet({false, 111, 65535, 1000, 1, {}, {}, Bytes{1, 2}});
  const Bytes primary = {3};
  Packet packet{false, 111, 0, 1960, 1, {}, {}, primary};
  EXPECT_THAT(encoder.encode_payload(packet, 2, 100), ElementsAre(0xef, 0x0f, 0, 2, 111, 1, 2, 3));
  EXPECT_THAT(encoder.encode_payload(packet, 2, 7), IsEmpty());
  packet.payload = primary;
  packet.timestamp = 1000 + (1 << 14);
  EXPECT_THAT(encoder.encode_payload(packet, 2, 100), IsEmpty());
}

TEST(RedTest, EveryRedundantBlockEqualsAnEarlierPacket) {
  SeededRandom random(1);
  RedEncoder encoder;
  std::map<uint16_t, std::pair<uint32_t, Bytes>> originals;
  Packet packet{.payload_type = 111, .sequence = 65000};
  size_t block_count = 0;
  for (int index = 0; index < 2000; ++index) {
    packet.sequence += 1 + (random.draw_below(10) == 0);
    packet.timestamp += random.draw_below(10) == 0 ? 19200 : 960;
    originals[packet.sequence] = {packet.timestamp, Bytes(1 + random.draw_below(1100), index)};
    packet.payload = originals[packet.sequence].second;
    const Bytes payload = encoder.encode_payload(packet, 2, 1188);
    encoder.add_packet(packet);
    ASSERT_LE(payload.size(), 1188);
    packet.payload = payload;
    for (const Packet& block : split_red_packet(packet)) {
      ASSERT_EQ(std::pair(block.timestamp, Bytes(block.payload.begin(), block.payload.end())),
                originals.at(block.sequence));
      ++block_count;
    }
  }
  EXPECT_GT(block_count, 1000);
}

TEST(RedTest, TruncatedPayloadHasNoPackets) {
  EXPECT_THAT(split_red_packet({.payload = Bytes{0xef, 0x0f, 0, 9, 111, 1}}), IsEmpty());
  EXPECT_THAT(split_red_packet({.payload = Bytes{0xef, 0x0f}}), IsEmpty());
}

}  // namespace
}  // namespace listcast::rtp
