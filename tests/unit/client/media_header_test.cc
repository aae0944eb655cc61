#include "client/common/media_header.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace listcast::client {
namespace {

Bytes encode_packet(const PacketHeader& header, const std::vector<SkipNotice>& notices) {
  PacketHeaderBuffer buffer;
  const ByteView encoded = encode_packet_header(header, notices, buffer);
  Bytes packet(encoded.begin(), encoded.end());
  packet.push_back(0xab);
  return packet;
}

std::optional<ParsedPacket> parse_payload(ByteView bytes, const PacketHeader& header,
                                          MemberId receiver = {}) {
  return parse_packet({{.sequence = header.sequence,
                        .is_keyframe = header.flags.is_keyframe,
                        .is_end_of_frame = header.flags.is_end_of_frame},
                       bytes},
                      receiver);
}

TEST(MediaHeaderTest, MatchesTheDocumentedLayout) {
  EXPECT_EQ(encode_packet({300, {true, false}, true}, {}), (Bytes{0x80, 0xab}));
  EXPECT_EQ(encode_packet({9, {false, true}}, {{MemberId{5}, {2, 8}}}), (Bytes{1, 5, 1, 6, 0xab}));
}

TEST(MediaHeaderTest, RoundTripsAndRejectsTruncation) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const PacketHeader header{random() >> (1 + random.draw_below(63)),
                              {random() % 2 == 0, random() % 2 == 0},
                              random() % 2 == 0};
    std::vector<SkipNotice> notices(random.draw_below(12));
    for (SkipNotice& notice : notices) {
      const uint64_t end = random.draw_below(header.sequence + 1);
      notice = {static_cast<MemberId>(random()), {random.draw_below(end + 1), end}};
    }
    const SkipNotice own = notices.empty() ? SkipNotice{} : notices.front();
    const Bytes bytes = encode_packet(header, notices);
    const ParsedPacket packet = parse_payload(bytes, header, own.receiver).value_or(ParsedPacket{});
    ASSERT_EQ(packet.payload.size(), 1);
    EXPECT_EQ(packet.header.sequence, header.sequence);
    EXPECT_EQ(packet.header.flags.is_keyframe, header.flags.is_keyframe);
    EXPECT_EQ(packet.header.flags.is_end_of_frame, header.flags.is_end_of_frame);
    EXPECT_EQ(packet.header.starts_independent_frame, header.starts_independent_frame);
    EXPECT_EQ(packet.skipped, own.range);
    EXPECT_FALSE(parse_payload(ByteView(bytes).first(random.draw_below(bytes.size())), header));
  }
}

TEST(MediaHeaderTest, RejectsRangesBeforeZeroAndOversizedPayloads) {
  EXPECT_TRUE(parse_payload(Bytes{1, 5, 1, 2, 0xab}, {3}));
  EXPECT_FALSE(parse_payload(Bytes{1, 5, 1, 3, 0xab}, {3}));
  EXPECT_FALSE(parse_payload(Bytes(1 + kMaxPayloadBytes + 1), {}));
}

}  // namespace
}  // namespace listcast::client
