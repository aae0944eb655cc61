#include "rtp/packet.h"

#include <gmock/gmock.h>

#include "rtp/rtcp.h"
#include "rtp_packets.h"

namespace listcast::rtp {
namespace {

TEST(Rtp, StripsSourcesExtensionAndPadding) {
  Bytes packet = make_rtp_packet(7, true, {9, 9, 9, 9, 0xbe, 0xde, 0, 1, 8, 8, 8, 8, 42, 0, 2});
  packet[0] = 0xb1;
  const Packet parsed = parse_packet(packet).value();
  EXPECT_EQ(Bytes(parsed.payload.begin(), parsed.payload.end()), Bytes{42});
  EXPECT_EQ(parsed.timestamp, 7U);
  EXPECT_EQ(parsed.ssrc, 0x01020304U);
  Bytes unpadded(packet.begin(), packet.end() - 2);
  unpadded[0] = 0x91;
  EXPECT_EQ(encode_packet(parsed), unpadded);
  packet.back() = 4;
  EXPECT_FALSE(parse_packet(packet));
}

TEST(Rtp, SeparatesRtcp) {
  Bytes report = make_sender_report();
  EXPECT_FALSE(parse_packet(report));
  EXPECT_TRUE(parse_packet(report, 0));
  EXPECT_TRUE(parse_rtcp(report).value().sender_report);
  report.resize(27);
  EXPECT_FALSE(parse_rtcp(report));
  EXPECT_FALSE(parse_rtcp(RtcpWriter(1, "").add_goodbye().get_datagram()).value().sender_report);
}

TEST(Rtcp, EncodesFeedbackAsSpecified) {
  const Bytes expected = {
      0x80, 201,  0,    1,    0, 0, 0, 1,                                      // Receiver report
      0x81, 202,  0,    3,    0, 0, 0, 1, 1, 2, 'a', 'b', 0,   0,   0,   0,    // CNAME
      0x81, 206,  0,    2,    0, 0, 0, 1, 0, 0, 0,   9,                        // PLI
      0x8f, 206,  0,    5,    0, 0, 0, 1, 0, 0, 0,   0,   'R', 'E', 'M', 'B',  // REMB
      1,    0x0b, 0xd0, 0x90, 0, 0, 0, 9};                                     // 250,000 * 2^2
  EXPECT_EQ(RtcpWriter(1, "ab").add_picture_loss(9).add_bit_rate(9, 1'000'000).get_datagram(),
            expected);
  EXPECT_THAT(parse_rtcp(expected).value().keyframe_request_ssrcs, testing::ElementsAre(9));
  const Bytes full_intra_request = {0x84, 206, 0, 4, 0, 0, 0, 1, 0, 0,
                                    0,    0,   0, 0, 0, 7, 1, 0, 0, 0};
  EXPECT_THAT(parse_rtcp(full_intra_request).value().keyframe_request_ssrcs,
              testing::ElementsAre(7));
}

}  // namespace
}  // namespace listcast::rtp
