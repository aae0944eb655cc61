#include "bridge/rtp_output.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "bridge/rtp.h"
#include "bridge/sdp.h"
#include "rtp_packets.h"

namespace listcast::bridge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

struct RecordingSink final : DatagramSink {
  void send_datagram_batch(const SocketAddress& destination, ByteView batch, size_t) override {
    datagrams.emplace_back(destination.port, Bytes(batch.begin(), batch.end()));
  }
  std::vector<std::pair<uint16_t, Bytes>> datagrams;
};

PortReservation make_ports(uint16_t port) {
  return {SocketAddress::from_ipv4(0x7f000001, port), {}};
}

TEST(RtpOutput, ForwardsStreamAndRemovesFileAtEnd) {
  RecordingSink sink;
  const std::string identity = "bridge_test_" + std::to_string(getpid());
  const std::filesystem::path sdp_file = testing::TempDir() + identity + ".sdp";
  const Bytes packet = make_rtp_packet(1, true, {1, 2});
  const Bytes report = make_sender_report();
  {
    RtpOutput output(sink, testing::TempDir(), {.member_id = 1, .identity = identity});
    output.add_track(3, *find_codec("h264"), make_ports(6000));
    std::stringstream text;
    text << std::ifstream(sdp_file).rdbuf();
    EXPECT_THAT(text.str(), HasSubstr("m=video 6000 RTP/AVP 97\r\na=rtpmap:97 H264/90000\r\n"));
    EXPECT_TRUE(output.forward_packet({.track_id = 3, .payload = packet}));
    EXPECT_TRUE(output.forward_packet({.track_id = 3, .payload = report}));
    EXPECT_FALSE(output.forward_packet({.track_id = 4, .payload = packet}));
    EXPECT_FALSE(output.forward_packet({.track_id = 3, .payload = as_bytes("text")}));
  }
  Bytes expected = packet;
  expected[1] = 0x80 | 97;
  EXPECT_THAT(sink.datagrams, ElementsAre(Pair(6000, expected), Pair(6001, report),
                                          Pair(6001, encode_goodbye(0x01020304))));
  EXPECT_FALSE(std::filesystem::exists(sdp_file));
}

TEST(Sdp, EncodesIdentityAsOneHarmlessFileName) {
  EXPECT_EQ(encode_file_stem("ann.b-c_1", 1), "ann.b-c_1");
  EXPECT_EQ(encode_file_stem("../x\r\n", 1), "%2E.%2Fx%0D%0A");
  EXPECT_EQ(encode_file_stem("-i", 1), "%2Di");
  const std::string long_identity(128, '/');
  EXPECT_LT(encode_file_stem(long_identity, 1).size(), 240U);
  EXPECT_NE(encode_file_stem(long_identity + "a", 1), encode_file_stem(long_identity + "b", 2));
}

TEST(PortAllocator, SkipsPortsThatAnotherAllocatorHolds) {
  const SocketAddress first_address = SocketAddress::from_ipv4(0x7f000001, 6000);
  PortAllocator first(first_address);
  PortAllocator second(first_address);
  const PortReservation held = first.reserve_ports();
  const uint16_t released_port = second.reserve_ports().get_rtp_address().port;
  EXPECT_NE(released_port, held.get_rtp_address().port);
  EXPECT_GT(second.reserve_ports().get_rtp_address().port, released_port);
}

}  // namespace
}  // namespace listcast::bridge
