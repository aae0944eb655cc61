#include "bridge/rtp_output.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "bridge/output_table.h"
#include "bridge/sdp.h"
#include "tests/unit/rtp/rtp_packets.h"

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

std::string read_text(const std::filesystem::path& file) {
  std::stringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

TEST(RtpOutput, ForwardsStreamAndRemovesFileAtEnd) {
  RecordingSink sink;
  PortAllocator ports(SocketAddress::from_ipv4(0x7f000001, 6000));
  const std::string identity = "bridge_test_" + std::to_string(getpid());
  const std::filesystem::path sdp_file = testing::TempDir() + identity + ".sdp";
  const Bytes packet = rtp::make_rtp_packet(1, true, {1, 2});
  const rtp::SenderReport report{0x01020304, 77, 1, 1, 2};
  uint16_t port = 0;
  {
    RtpOutput output(sink, testing::TempDir(), {.member_id = 1, .identity = identity});
    const rtp::Codec& codec = *rtp::find_codec("h264");
    port = output.add_track({.track_id = 3, .config = {.simulcast_group = 1}}, codec, ports).port;
    EXPECT_EQ(
        output.add_track({.track_id = 5, .config = {.simulcast_group = 1}}, codec, ports).port,
        port);
    const std::string text = read_text(sdp_file);
    EXPECT_THAT(text, HasSubstr("m=video " + std::to_string(port) +
                                " RTP/AVP 97\r\na=rtpmap:97 H264/90000\r\n"));
    EXPECT_EQ(text.find("m=video"), text.rfind("m=video"));
    EXPECT_TRUE(output.forward_packet({}, {.track_id = 3, .payload = packet}));
    EXPECT_TRUE(output.forward_packet(
        {}, {.track_id = 3, .payload = rtp::RtcpWriter(report, "").get_datagram()}));
    EXPECT_FALSE(output.forward_packet({}, {.track_id = 4, .payload = packet}));
    EXPECT_FALSE(output.forward_packet({}, {.track_id = 3, .payload = as_bytes("text")}));
    EXPECT_EQ(output.find_video_track(report.ssrc), 3);
  }
  Bytes expected = packet;
  expected[1] = 0x80 | 97;
  EXPECT_THAT(
      sink.datagrams,
      ElementsAre(
          Pair(port, expected), Pair(port + 1, rtp::RtcpWriter(report, identity).get_datagram()),
          Pair(port + 1, rtp::RtcpWriter(report.ssrc, identity).add_goodbye().get_datagram())));
  EXPECT_FALSE(std::filesystem::exists(sdp_file));
}

TEST(RtpOutput, RequestsKeyframesOnlyForNewPlayersOfVideo) {
  RecordingSink sink;
  PortAllocator ports(SocketAddress::from_ipv4(0x7f000001, 6000));
  RtpOutput output(sink, testing::TempDir(), {1, "player_test_" + std::to_string(getpid())});
  const SocketAddress audio = output.add_track({.track_id = 0}, *rtp::find_codec("opus"), ports);
  const SocketAddress video = output.add_track({.track_id = 1}, *rtp::find_codec("vp8"), ports);
  TimePoint now{1h};
  const auto send_frames = [&](bool is_keyframe) {
    for (const uint8_t track_id : {0, 1}) {
      output.forward_packet(now, {.track_id = track_id,
                                  .flags = {is_keyframe, true},
                                  .payload = rtp::make_rtp_packet(1, true, {1, 2})});
    }
  };
  const auto poll_requests = [&] {
    return output.poll_keyframe_requests(now += 10s, read_bound_sockets());
  };
  send_frames(true);
  EXPECT_THAT(poll_requests(), ElementsAre());
  for (int start = 0; start < 2; ++start) {
    const io::UdpSocket audio_player(audio);
    const io::UdpSocket video_player(video);
    EXPECT_THAT(poll_requests(), ElementsAre(1));
    send_frames(false);
    EXPECT_THAT(poll_requests(), ElementsAre(1));
    send_frames(true);
    EXPECT_THAT(poll_requests(), ElementsAre());
  }
}

class RtpOutputTest : public testing::Test {
 protected:
  SocketAddress add_video_track(RtpOutput& output, uint8_t track_id) {
    return output.add_track({.track_id = track_id, .config = {.simulcast_group = 1}},
                            *rtp::find_codec("vp8"), ports_);
  }

  // Returns whether the player gets the packet.
  bool forward_frame(uint8_t track_id, bool is_keyframe) {
    sink_.datagrams.clear();
    output_->forward_packet(now_, {.track_id = track_id,
                                   .flags = {is_keyframe, true},
                                   .payload = rtp::make_rtp_packet(1, true, {1, 2})});
    return !sink_.datagrams.empty();
  }

  std::vector<uint8_t> poll_requests() {
    return output_->poll_keyframe_requests(now_, read_bound_sockets());
  }

  RecordingSink sink_;
  PortAllocator ports_{SocketAddress::from_ipv4(0x7f000001, 6000)};
  const MemberInfo member_{1, "output_test_" + std::to_string(getpid())};
  std::unique_ptr<RtpOutput> output_ =
      std::make_unique<RtpOutput>(sink_, testing::TempDir(), member_);
  TimePoint now_{1h};
};

TEST_F(RtpOutputTest, LateKeyframeOfThePreviousLayerDoesNotSwitchBack) {
  add_video_track(*output_, 0);
  add_video_track(*output_, 1);
  EXPECT_TRUE(forward_frame(0, true));
  EXPECT_TRUE(forward_frame(1, true));
  EXPECT_FALSE(forward_frame(0, true));
  EXPECT_TRUE(forward_frame(1, false));
  // The sender has withheld layer 0 meanwhile, so this keyframe starts it again.
  output_->handle_gap({.track_id = 0, .count = 1, .reason = GapReason::kSkipped});
  EXPECT_TRUE(forward_frame(0, true));
}

TEST_F(RtpOutputTest, RequestsAKeyframeWhileOnlyAnotherLayerArrives) {
  const io::UdpSocket player(add_video_track(*output_, 0));
  add_video_track(*output_, 1);
  poll_requests();
  forward_frame(0, true);
  now_ += 1s;
  EXPECT_FALSE(forward_frame(1, false));
  EXPECT_THAT(poll_requests(), ElementsAre(1));
  EXPECT_TRUE(forward_frame(1, true));
  now_ += 10s;
  EXPECT_THAT(poll_requests(), ElementsAre());
}

TEST_F(RtpOutputTest, RequestsTheKeyframeThatPrecededItsTrack) {
  EXPECT_FALSE(forward_frame(0, true));
  const io::UdpSocket player(add_video_track(*output_, 0));
  EXPECT_THAT(poll_requests(), ElementsAre(0));
}

TEST_F(RtpOutputTest, LeavesTheSdpFileOfItsSuccessorAlone) {
  add_video_track(*output_, 0);
  RtpOutput successor(sink_, testing::TempDir(), member_);
  const SocketAddress address = add_video_track(successor, 0);
  add_video_track(*output_, 1);
  output_.reset();
  EXPECT_THAT(read_text(successor.get_sdp_file()),
              HasSubstr("m=video " + std::to_string(address.port)));
}

TEST_F(RtpOutputTest, RepublishedSourceContinuesItsStreamAtAWholeKeyframe) {
  const io::UdpSocket player(add_video_track(*output_, 0));
  const std::string sdp = read_text(output_->get_sdp_file());
  poll_requests();
  forward_frame(0, true);
  const auto [port, first_datagram] = sink_.datagrams.at(0);
  output_->remove_track(0);
  EXPECT_EQ(sink_.datagrams.size(), 1);
  EXPECT_EQ(read_text(output_->get_sdp_file()), sdp);

  now_ += 2s;
  const Bytes keyframe_start = rtp::make_rtp_packet(1, false, {1, 2});
  output_->forward_packet(now_, {.track_id = 4, .flags = {true, false}, .payload = keyframe_start});
  EXPECT_EQ(add_video_track(*output_, 4).port, port);
  EXPECT_EQ(read_text(output_->get_sdp_file()), sdp);
  EXPECT_FALSE(forward_frame(4, true));
  EXPECT_THAT(poll_requests(), ElementsAre(4));
  EXPECT_FALSE(forward_frame(4, false));
  ASSERT_TRUE(forward_frame(4, true));
  const rtp::Packet first = rtp::parse_packet(first_datagram).value_or(rtp::Packet{});
  const rtp::Packet next = rtp::parse_packet(sink_.datagrams[0].second).value_or(rtp::Packet{});
  EXPECT_EQ(std::tuple(next.ssrc, next.sequence, next.timestamp),
            std::tuple(first.ssrc, first.sequence + 1, first.timestamp + 2 * 90'000));
}

TEST_F(RtpOutputTest, OnlyTheSameLabelAndCodecShareAPortAndOnlyInTurn) {
  const auto add_track = [&](uint8_t track_id, const std::string& label, const char* codec) {
    const TrackInfo track{.track_id = track_id, .config = {.label = label}};
    return output_->add_track(track, *rtp::find_codec(codec), ports_).port;
  };
  const uint16_t camera_port = add_track(0, "camera", "vp8");
  output_->remove_track(0);
  const uint16_t screen_port = add_track(0, "screen", "vp8");
  EXPECT_NE(screen_port, camera_port);
  EXPECT_THAT(read_text(output_->get_sdp_file()),
              testing::Not(HasSubstr("m=video " + std::to_string(camera_port))));
  EXPECT_NE(add_track(1, "camera", "h264"), camera_port);
  EXPECT_EQ(add_track(2, "camera", "vp8"), camera_port);
  EXPECT_NE(add_track(3, "camera", "vp8"), camera_port);
  EXPECT_THAT(sink_.datagrams, ElementsAre());
  // Four streams exist, so the last label exceeds the limit, and ends the oldest unused stream.
  for (size_t index = 4; index <= kMaxTracksPerMember; ++index) {
    add_track(4, std::to_string(index), "vp8");
    output_->remove_track(4);
  }
  EXPECT_EQ(sink_.datagrams.size(), 1);
}

class OutputTableTest : public RtpOutputTest {
 protected:
  // Returns the port of the member's video.
  uint16_t join_member(uint32_t member_id, const std::string& identity) {
    EXPECT_TRUE(table_.update_members(now_, {{member_id, identity}}));
    return add_video_track(*table_.find_output(member_id), 0).port;
  }

  OutputTable table_{sink_, testing::TempDir(), 10s};
};

TEST_F(OutputTableTest, IdentityKeepsItsPortAndItsPlayerUntilTheRejoinTimeout) {
  const uint16_t port = join_member(1, member_.identity);
  const std::filesystem::path sdp_file = table_.find_output(1)->get_sdp_file();
  EXPECT_EQ(join_member(2, member_.identity), port);
  EXPECT_EQ(table_.find_output(1), nullptr);
  table_.update_members(now_, {});
  table_.handle_timeout(now_ += 9s);
  EXPECT_EQ(join_member(3, member_.identity), port);
  table_.handle_timeout(now_ += 1h);
  EXPECT_THAT(sink_.datagrams, ElementsAre());

  for (const uint32_t member_id : {4, 5}) {
    table_.update_members(now_, {});
    EXPECT_TRUE(std::filesystem::exists(sdp_file));
    EXPECT_EQ(table_.get_next_deadline(), now_ + 10s);
    table_.handle_timeout(now_ += 10s);
    EXPECT_EQ(table_.get_next_deadline(), kNever);
    EXPECT_THAT(std::exchange(sink_.datagrams, {}), ElementsAre(Pair(port + 1, testing::_)));
    EXPECT_FALSE(std::filesystem::exists(sdp_file));
    EXPECT_EQ(join_member(member_id, member_.identity), port);
  }
}

TEST_F(OutputTableTest, OnlyTheLatestDeparturesKeepTheirPorts) {
  std::vector<uint16_t> ports;
  ports.reserve(OutputTable::kMaxDepartureCount + 2);
  for (uint32_t index = 0; index < OutputTable::kMaxDepartureCount + 2; ++index)
    ports.push_back(join_member(index + 1, member_.identity + "-" + std::to_string(index)));
  EXPECT_THAT(sink_.datagrams, ElementsAre(Pair(ports[0] + 1, testing::_)));
  EXPECT_EQ(join_member(100, member_.identity + "-1"), ports[1]);
  EXPECT_NE(join_member(101, member_.identity + "-0"), ports[0]);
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
