#include <gmock/gmock.h>

#include "base/random.h"
#include "rtp/header_extension.h"
#include "rtp/red.h"
#include "tests/support/webrtc_offer.h"
#include "tests/unit/webrtc/browser_stub.h"

namespace listcast::webrtc {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr uint8_t kRtxType = 97;
constexpr uint8_t kRedType = 63;
constexpr ExtensionIds kExtensionIds{.mid = 1, .rid = 2, .transport_sequence = 3};
constexpr SourceId kSource{7, 0};
const rtp::Codec& opus = *rtp::find_codec("opus");
const rtp::Codec& vp8 = *rtp::find_codec("vp8");
const Bytes kKeyframe = {0x10, 0};
const Bytes kDeltaFrame = {0x10, 1};

Offer make_offer(const PayloadFormat& format, const std::string& mid = "0",
                 const std::vector<std::string>& rids = {}) {
  return {.extension_ids = kExtensionIds,
          .sections = {
              {.mid = mid, .formats = {format}, .extension_ids = kExtensionIds, .rids = rids}}};
}

rtp::Packet parse_media(const Bytes& packet) {
  return rtp::parse_packet(packet).value_or(rtp::Packet{});
}

class PeerConnectionTest : public ::testing::Test, public BrowserStub {
 protected:
  void start_publishing(const PayloadFormat& format, const std::vector<std::string>& rids = {}) {
    connect(make_offer(format, "0", rids));
    apply_offer(make_offer(format, "0", rids), {"0"});
  }

  void start_subscription(const PayloadFormat& format) {
    connect(make_offer(format));
    apply_offer(make_offer(format), {}, {{kSource, "0"}});
    connection.confirm_answer();
  }

  bool send_media(rtp::Packet packet, const std::string& rid = "", const std::string& mid = "0") {
    rtp::ExtensionWriter extension;
    extension.add_element(kExtensionIds.mid, as_bytes(mid));
    extension.add_element(kExtensionIds.rid, as_bytes(rid));
    packet.extension = extension.get_extension();
    return send_packet(rtp::encode_packet(packet));
  }

  // The SSRC is the layer's index + 1.
  void send_frame(size_t layer, const Bytes& payload = kDeltaFrame) {
    const uint16_t sequence = ++sequences_[layer];
    send_media(
        {true, 96, sequence, sequence * 3000U, static_cast<uint32_t>(layer + 1), {}, {}, payload},
        std::to_string(layer));
  }

  // Returns the SSRCs of the keyframe requests that the browser gets.
  std::vector<uint32_t> run_for(Duration duration) {
    std::vector<uint32_t> ssrcs;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (const Bytes& packet : receive_packets()) {
        std::ranges::copy(
            rtp::parse_rtcp(packet).value_or(rtp::RtcpContent{}).keyframe_request_ssrcs,
            std::back_inserter(ssrcs));
      }
    }
    return ssrcs;
  }

  void deliver_packet(const rtp::Codec& codec, const Bytes& payload) {
    const uint16_t sequence = ++sequences_[0];
    connection.send_packet(
        now, kSource,
        {.flags = {payload[1] == 0, true},
         .payload = rtp::encode_packet({true, 96, sequence, sequence * 960U, 1, {}, {}, payload})},
        codec);
  }

  void record_arrival(const rtp::Packet& packet) {
    ByteReader sequence(
        rtp::find_extension_element(packet.extension, kExtensionIds.transport_sequence));
    arrivals_.add_packet(now, rtp::read_big_endian_16(sequence));
  }

  void send_feedback() {
    send_packet(
        rtp::RtcpWriter(1, "").add_transport_feedback(0, arrivals_.take_feedback()).get_datagram());
  }

  // Returns the share of the audio frames that the browser does not get.
  double measure_missing_audio(int loss_percent) {
    constexpr int kFrameCount = 2000;
    std::set<uint32_t> timestamps;
    for (int step = 0; step < 2 * kFrameCount; ++step, now += 10ms) {
      if (step % 2 == 0) deliver_packet(opus, Bytes(80, 1));
      for (const Bytes& datagram :
           receive_packets([&] { return std::cmp_less(random_.draw_below(100), loss_percent); })) {
        const rtp::Packet packet = parse_media(datagram);
        record_arrival(packet);
        audio_bytes_ += datagram.size();
        timestamps.insert(packet.timestamp);
        if (packet.payload_type != kRedType) continue;
        for (const rtp::Packet& block : rtp::split_red_packet(packet)) {
          timestamps.insert(block.timestamp);
        }
      }
      if (step % 10 == 9) send_feedback();
    }
    return 1 - 1.0 * timestamps.size() / kFrameCount;
  }

  SeededRandom random_{1};
  std::array<uint16_t, kMaxLayerCount> sequences_{};
  ArrivalLog arrivals_;
  size_t audio_bytes_ = 0;
};

TEST_F(PeerConnectionTest, NegotiatesTheMandatorySrtpProfile) {
  connect(make_offer({&vp8, 96}), "SRTP_AES128_CM_SHA1_80");
  apply_offer(make_offer({&vp8, 96}), {"0"});
  send_frame(0);
  connection.request_keyframe(now, "0", 0);
  EXPECT_EQ(track_payloads.size(), 1);
  EXPECT_THAT(run_for(1ms), ElementsAre(1));
}

TEST_F(PeerConnectionTest, UplinkLossIsCountedWithoutTransportSequenceNumbers) {
  Offer offer = make_offer({&opus, 111});
  offer.extension_ids.transport_sequence = offer.sections[0].extension_ids.transport_sequence = 0;
  connect(offer);
  apply_offer(offer, {"0"});
  const auto send_audio = [&](uint16_t sequence) {
    send_media({false, 111, sequence, sequence * 960U, 1, {}, {}, kDeltaFrame});
  };
  // Of ten packets, one is lost and one is overtaken.
  for (uint16_t index = 1; index <= 600; ++index) {
    if (index > 500 || (index % 10 != 0 && index % 10 != 5)) send_audio(65'300 + index);
    if (index <= 500 && index % 10 == 8) send_audio(65'300 + index - 3);
    run_for(20ms);
  }
  EXPECT_NEAR(connection.get_uplink_loss().packet_count, 600, 25);
  EXPECT_EQ(connection.get_uplink_loss().lost_count, 50);
}

TEST_F(PeerConnectionTest, MalformedPacketsAreCountedAndNotForwarded) {
  start_publishing({&vp8, 96});
  Bytes excess_padding = rtp::encode_packet({true, 96, 100, 0, 1, {}, {}, kKeyframe});
  excess_padding[0] |= 0x20;
  excess_padding.back() = 200;
  Bytes excess_rtcp_length = rtp::RtcpWriter(1, "name").get_datagram();
  excess_rtcp_length[3] = 200;
  ASSERT_TRUE(send_packet(excess_padding));
  ASSERT_TRUE(send_packet(excess_rtcp_length));
  EXPECT_EQ(counters.invalid_rtp_count, 2);
  EXPECT_THAT(track_payloads, IsEmpty());
}

TEST_F(PeerConnectionTest, StreamWithoutAMidOrAListedSsrcIsFoundByItsPayloadType) {
  Offer offer = make_offer({&vp8, 96});
  offer.extension_ids.mid = 0;
  connect(offer);
  apply_offer(offer, {"0"});
  send_packet(rtp::encode_packet({true, 97, 1, 0, 5, {}, {}, kKeyframe}));
  send_packet(rtp::encode_packet({true, 96, 1, 0, 6, {}, {}, kKeyframe}));
  EXPECT_EQ(track_payloads.size(), 1);
}

TEST_F(PeerConnectionTest, RefusesAnOfferWhoseTransportsCouldNotConnect) {
  const std::string lines = "a=ice-ufrag:a\r\na=ice-ufrag:b\r\n";
  EXPECT_THROW(apply_offer(parse_offer(testing::kWebRtcOffer + lines), {}), SdpError);
}

TEST_F(PeerConnectionTest, ThumbnailLacksTheTopTemporalLayerButNoSequenceNumber) {
  connection.set_thumbnail_members({kSource.member_id});
  start_subscription({&vp8, 96});
  deliver_packet(vp8, kKeyframe);
  for (int index = 1; index <= 20; ++index)
    deliver_packet(vp8, {0x90, 0x20, static_cast<uint8_t>(index % 2 << 6), 1});
  now += 100ms;
  std::vector<uint16_t> sequences;
  for (const Bytes& packet : receive_packets()) {
    if (!is_rtcp(packet)) sequences.push_back(parse_media(packet).sequence);
  }
  ASSERT_EQ(sequences.size(), 11);
  EXPECT_EQ(sequences.back() - sequences.front(), 10);
}

// GStreamer would play a duplicate too.
TEST_F(PeerConnectionTest, ReceiverWithoutTransportFeedbackGetsEachAudioFrameOnce) {
  Offer offer = make_offer({&opus, 111});
  offer.sections[0].extension_ids.transport_sequence = 0;
  connect(offer);
  apply_offer(offer, {}, {{kSource, "0"}});
  connection.confirm_answer();
  connection.get_downlink().handle_report(now, {.packet_count = 1000, .lost_count = 50});
  deliver_packet(opus, Bytes(80, 1));
  size_t packet_count = 0;
  for (int step = 0; step < 5; ++step, now += 10ms)
    packet_count += std::ranges::count_if(receive_packets(), std::not_fn(is_rtcp));
  EXPECT_EQ(packet_count, 1);
}

TEST_F(PeerConnectionTest, RefusesOtherSrtpProfiles) {
  EXPECT_THROW(connect(make_offer({&vp8, 96}), "SRTP_AES128_CM_SHA1_32"), DtlsError);
}

TEST_F(PeerConnectionTest, SilentLayerIsPausedDespiteSenderReportsAndProbes) {
  start_publishing({&vp8, 96, kRtxType}, {"0", "1"});
  send_frame(1, kKeyframe);
  connection.request_keyframe(now, "0", 1);
  track_payloads.clear();
  for (uint16_t index = 0; index < 10; ++index, run_for(66ms)) {
    send_frame(0);
    send_packet(rtp::RtcpWriter({.ssrc = 2, .timestamp = 3000}, "").get_datagram());
    send_media({true, kRtxType, index, 3000, 12, {}, {}, Bytes{0, 1, 0x10, 0}}, "1");
  }
  EXPECT_TRUE(connection.is_layer_paused("0", 1));
  EXPECT_FALSE(connection.is_layer_paused("0", 0));
  EXPECT_EQ(track_payloads.size(), 10 + 1);  // The first report
  connection.request_keyframe(now, "0", 1);
  EXPECT_THAT(run_for(10s), IsEmpty());
  send_frame(1, kKeyframe);
  EXPECT_FALSE(connection.is_layer_paused("0", 1));
  EXPECT_EQ(layer_change_count, 2);
}

TEST_F(PeerConnectionTest, StillPictureAndOutagePauseNoLayer) {
  start_publishing({&vp8, 96}, {"0", "1", "2"});
  std::array<size_t, 3> layers = {0, 1, 2};
  for (int picture = 0; picture < 100; ++picture, now += random_.draw_below(5000) * 1ms) {
    std::swap(layers[random_.draw_below(3)], layers[random_.draw_below(3)]);
    for (const size_t layer : layers) send_frame(layer);
  }
  EXPECT_EQ(layer_change_count, 0);
}

TEST_F(PeerConnectionTest, KeyframeRequestsNameOneLayerAndBackOff) {
  start_publishing({&vp8, 96}, {"0", "1"});
  send_frame(0);
  send_frame(1);
  connection.request_keyframe(now, "0", 1);
  EXPECT_THAT(run_for(1s), ElementsAre(2, 2, 2));
  EXPECT_THAT(run_for(9s), ElementsAre(2, 2, 2, 2));
  send_frame(1, kKeyframe);
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(PeerConnectionTest, EveryUnrepairedGapRequestsKeyframe) {
  start_publishing({&vp8, 96, kRtxType});
  send_frame(0, kKeyframe);
  for (Duration delay = 1ms; delay < 700ms; delay += 7ms) {
    const uint16_t lost = ++sequences_[0];
    send_frame(0);
    track_payloads.clear();
    size_t request_count = run_for(delay).size();
    const Bytes payload = {static_cast<uint8_t>(lost >> 8), static_cast<uint8_t>(lost), 0x10, 1};
    send_media({true, kRtxType, lost, lost * 3000U, 11, {}, {}, payload});
    request_count += run_for(400ms).size();
    ASSERT_EQ(request_count == 0, track_payloads.size() == 2) << to_seconds(delay);
    send_frame(0, kKeyframe);
  }
}

TEST_F(PeerConnectionTest, GapInsideKeyframeRequestsAnother) {
  start_publishing({&vp8, 96, kRtxType});
  send_media({false, 96, 1, 0, 1, {}, {}, kKeyframe});
  send_media({true, 96, 3, 0, 1, {}, {}, Bytes{0, 0}});
  EXPECT_THAT(run_for(600ms), ElementsAre(1));
}

TEST_F(PeerConnectionTest, CameraCanBeToggledAnyNumberOfTimes) {
  connect(make_offer({&vp8, 96}));
  for (uint32_t ssrc = 1; ssrc < 3 * SrtpSession::kMaxInboundSsrcCount; ++ssrc) {
    const std::string mid = std::to_string(ssrc);
    apply_offer(make_offer({&vp8, 96}, mid), {mid});
    ASSERT_TRUE(send_media({true, 96, 1, 0, ssrc, {}, {}, kKeyframe}, "", mid));
    ASSERT_EQ(track_payloads.size(), ssrc);
  }
}

TEST_F(PeerConnectionTest, RedRestoresLostUplinkAudioWithoutDelay) {
  start_publishing({.codec = &opus, .payload_type = 111, .red_payload_type = kRedType});
  rtp::RedEncoder encoder;
  for (uint8_t index = 0; index < 100; ++index) {
    const Bytes frame = {index};
    rtp::Packet packet{false, 111, index, index * 960U, 1, {}, {}, frame};
    const Bytes payload = encoder.encode_payload(packet, 1, 1000);
    encoder.add_packet(packet);
    if (index > 0) packet = {false, kRedType, index, packet.timestamp, 1, {}, {}, payload};
    if (index % 3 != 1) send_media(packet);
  }
  ASSERT_EQ(track_payloads.size(), 100);
  for (size_t index = 0; index < 100; ++index) {
    const rtp::Packet packet = parse_media(track_payloads[index]);
    EXPECT_EQ(std::tuple(packet.sequence, packet.timestamp, packet.payload[0]),
              std::tuple(index, index * 960, index));
  }
}

// The browser may have moved during the stall, and its receivers have then heard later audio.
TEST_F(PeerConnectionTest, AudioThatHasWaitedOutAStallIsDroppedAndCounted) {
  start_publishing({&opus, 111});
  for (uint16_t index = 0; index < 50; ++index) {
    read_delay = (50 - index) * 20ms;
    send_media({false, 111, index, index * 960U, 1, {}, {}, Bytes(1)});
  }
  ASSERT_EQ(track_payloads.size(), 20);
  EXPECT_EQ(parse_media(track_payloads.front()).sequence, 30);
  EXPECT_EQ(counters.overload_drop_count, 30);
}

TEST_F(PeerConnectionTest, MutedAudioLeavesNoSequenceGap) {
  start_publishing({&opus, 111});
  for (uint16_t index = 0; index < 500; ++index, now += 20ms) {
    is_muted = index >= 10 && index < 490;
    send_media({false, 111, index, index * 960U, 1, {}, {}, Bytes(1)});
  }
  ASSERT_EQ(track_payloads.size(), 20);
  for (size_t index = 0; index < 20; ++index)
    EXPECT_EQ(parse_media(track_payloads[index]).sequence, index);
  EXPECT_EQ(parse_media(track_payloads.back()).timestamp, 499 * 960);
}

TEST_F(PeerConnectionTest, MutedVideoLeavesNoSequenceGap) {
  start_publishing({&vp8, 96});
  for (int index = 0; index < 3; ++index) {
    is_muted = index == 1;
    send_frame(0, kKeyframe);
  }
  ASSERT_EQ(track_payloads.size(), 2);
  const int step =
      parse_media(track_payloads[1]).sequence - parse_media(track_payloads[0]).sequence;
  EXPECT_EQ(step, 1);
}

TEST_F(PeerConnectionTest, UnmutedVideoResumesAtTheStartOfAKeyframe) {
  start_publishing({&vp8, 96});
  uint16_t sequence = 65530;
  const auto send_part = [&](uint32_t timestamp, bool is_last, const Bytes& payload) {
    send_media({is_last, 96, ++sequence, timestamp, 1, {}, {}, payload});
  };
  const Bytes continuation = {0, 0};
  send_part(0, true, kKeyframe);
  is_muted = true;
  send_part(3000, true, kDeltaFrame);
  ++sequence;  // Lost during the mute
  send_part(9000, false, kKeyframe);
  run_for(1s);
  is_muted = false;
  send_part(9000, true, continuation);
  send_part(12'000, true, kDeltaFrame);
  EXPECT_THAT(run_for(1s), IsEmpty());
  // The track accepts the report, which shows that only the keyframe is missing.
  send_packet(rtp::RtcpWriter({.ssrc = 1, .timestamp = 12'000}, "").get_datagram());
  EXPECT_THAT(run_for(1ms), ElementsAre(1));
  send_part(15'000, false, kKeyframe);
  send_part(15'000, true, continuation);
  ++sequence;  // Lost after the mute
  send_part(21'000, true, kDeltaFrame);
  run_for(1s);

  std::vector<std::pair<uint16_t, uint32_t>> packets;
  for (const Bytes& payload : track_payloads) {
    if (const auto packet = rtp::parse_packet(payload))
      packets.emplace_back(packet->sequence, packet->timestamp);
  }
  EXPECT_THAT(packets, ElementsAre(Pair(65531, 0), Pair(65532, 15'000), Pair(65533, 15'000),
                                   Pair(65535, 21'000)));
}

class DownlinkAudioTest : public PeerConnectionTest,
                          public ::testing::WithParamInterface<std::optional<uint8_t>> {};

TEST_P(DownlinkAudioTest, RedundancyFollowsLoss) {
  start_subscription({.codec = &opus, .payload_type = 111, .red_payload_type = GetParam()});
  EXPECT_EQ(measure_missing_audio(0), 0);
  EXPECT_EQ(audio_bytes_, 2000 * (80 + 24));
  EXPECT_EQ(counters.sent_packet_count, 2000);
  EXPECT_LT(measure_missing_audio(1), 0.002);
  const LossCount start = connection.get_downlink().get_loss();
  EXPECT_LT(measure_missing_audio(10), 0.02);
  const LossCount end = connection.get_downlink().get_loss();
  EXPECT_NEAR(1.0 * (end.lost_count - start.lost_count) / (end.packet_count - start.packet_count),
              0.1, 0.02);
  for (int index = 0; index < 4; ++index) measure_missing_audio(0);
  counters = {};
  audio_bytes_ = 0;
  measure_missing_audio(0);
  EXPECT_EQ(audio_bytes_, 2000 * (80 + 24));
  EXPECT_EQ(counters.sent_packet_count, 2000);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRed, DownlinkAudioTest,
                         ::testing::Values(kRedType, std::nullopt));

TEST_F(PeerConnectionTest, LargeVideoPacketsAreSplit) {
  start_subscription({&vp8, 96, kRtxType});
  Bytes payload(kMaxPayloadBytes - 12, 0);
  payload[0] = 0x10;
  deliver_packet(vp8, payload);
  deliver_packet(vp8, kDeltaFrame);
  std::vector<std::tuple<uint16_t, bool, size_t>> packets;
  for (const Bytes& datagram : receive_packets()) {
    const rtp::Packet packet = parse_media(datagram);
    packets.emplace_back(packet.sequence, packet.has_marker, packet.payload.size());
  }
  EXPECT_THAT(packets, ElementsAre(std::tuple(3000, false, 1018), std::tuple(3001, true, 1019),
                                   std::tuple(3002, true, 2)));
}

TEST_F(PeerConnectionTest, AudioAboveTheMtuIsCounted) {
  start_subscription({&opus, 111});
  deliver_packet(opus, Bytes(1460, 1));
  deliver_packet(opus, Bytes(1276, 1));
  EXPECT_EQ(receive_packets().size(), 1);
  EXPECT_EQ(counters.oversized_packet_count, 1);
}

TEST_F(PeerConnectionTest, TransportFeedbackRepairsVideoWithoutNack) {
  start_subscription({&vp8, 96, kRtxType});
  for (const Bytes& frame : {kKeyframe, kDeltaFrame, kDeltaFrame}) deliver_packet(vp8, frame);
  const std::vector<Bytes> packets = receive_packets();
  record_arrival(parse_media(packets.at(0)));
  record_arrival(parse_media(packets.at(2)));
  now += 30ms;
  send_feedback();
  const std::vector<Bytes> copies = receive_packets();
  ASSERT_EQ(copies.size(), 1);
  EXPECT_THAT(Bytes(copies[0].end() - 4, copies[0].end()),
              ElementsAre(3001 >> 8, 3001 & 255, 0x10, 1));
}

TEST_F(PeerConnectionTest, NackBeyondRepairRequestsKeyframeUnlessOneHasFollowed) {
  start_subscription({&vp8, 96, kRtxType});
  deliver_packet(vp8, kKeyframe);
  const uint32_t ssrc = parse_media(receive_packets().at(0)).ssrc;
  const auto send_nack = [&] {
    send_packet(
        rtp::RtcpWriter(1, "").add_nack(ssrc, std::array<uint16_t, 1>{3001}).get_datagram());
    deliver_packet(vp8, kDeltaFrame);
  };
  ++sequences_[0];
  deliver_packet(vp8, kDeltaFrame);
  send_nack();
  EXPECT_EQ(keyframe_request_count, 1);
  deliver_packet(vp8, kKeyframe);
  now += 5s;
  send_nack();
  EXPECT_EQ(keyframe_request_count, 1);
}

TEST_F(PeerConnectionTest, LateNackRequestsKeyframeUnlessFeedbackHasConfirmedThePacket) {
  start_subscription({&vp8, 96, kRtxType});
  for (const Bytes& frame : {kKeyframe, kDeltaFrame}) deliver_packet(vp8, frame);
  const std::vector<Bytes> packets = receive_packets();
  const auto send_nack = [&](const rtp::Packet& packet) {
    deliver_packet(vp8, kDeltaFrame);
    send_packet(rtp::RtcpWriter(1, "").add_nack(packet.ssrc, {&packet.sequence, 1}).get_datagram());
    deliver_packet(vp8, kDeltaFrame);
  };
  record_arrival(parse_media(packets.at(0)));
  send_feedback();
  send_nack(parse_media(packets.at(0)));
  EXPECT_EQ(keyframe_request_count, 0);
  EXPECT_EQ(counters.retransmitted_packet_count, 0);
  now += 2s;
  send_nack(parse_media(packets.at(1)));
  EXPECT_EQ(keyframe_request_count, 1);
}

TEST_F(PeerConnectionTest, EveryVideoPacketThatAnOverloadDiscardsIsCounted) {
  start_subscription({&vp8, 96, kRtxType});
  SeededRandom random(1);
  constexpr size_t kPacketCount = 500;
  size_t received_count = 0;
  for (size_t index = 0; index < kPacketCount; ++index, now += 20ms) {
    connection.get_downlink().set_shedding(index > 0 && random.draw_below(20) == 0);
    deliver_packet(vp8, index % 25 == 0 ? kKeyframe : kDeltaFrame);
    connection.get_downlink().set_shedding(false);
    for (const Bytes& packet : receive_packets()) {
      received_count += parse_media(packet).payload_type == 96;
    }
  }
  EXPECT_LT(received_count, kPacketCount * 9 / 10);
  EXPECT_EQ(counters.overload_drop_count, kPacketCount - received_count);
  EXPECT_EQ(connection.get_downlink().get_drop_counts().overload_count,
            counters.overload_drop_count);
}

TEST_F(PeerConnectionTest, RepeatedRequestsOfOneBrowserBackOff) {
  start_subscription({&vp8, 96, kRtxType});
  deliver_packet(vp8, kKeyframe);
  const uint32_t ssrc = parse_media(receive_packets().at(0)).ssrc;
  for (int index = 0; index < 50; ++index, now += 200ms) {
    send_packet(rtp::RtcpWriter(1, "").add_picture_loss(ssrc).get_datagram());
  }
  EXPECT_EQ(keyframe_request_count, 6);
}

TEST_F(PeerConnectionTest, OnlyANewSubscriptionWaitsForTheConfirmationOfItsAnswer) {
  const Offer offer = make_offer({&vp8, 96, kRtxType});
  const auto count_delivered_packets = [&] {
    deliver_packet(vp8, kKeyframe);
    return receive_packets().size();
  };
  connect(offer);
  apply_offer(offer, {}, {{kSource, "0"}});
  EXPECT_EQ(count_delivered_packets(), 0);
  connection.confirm_answer();
  EXPECT_EQ(count_delivered_packets(), 1);
  apply_offer(offer, {}, {{kSource, "0"}});
  EXPECT_EQ(count_delivered_packets(), 1);
}

// Firefox gives such a packet to another member's track.
TEST_F(PeerConnectionTest, PacketDoesNotOvertakeTheAnswerOfAClientThatConfirmsNone) {
  const Offer offer = make_offer({&vp8, 96, kRtxType});
  connect(offer);
  connection.confirm_answer();  // Covers no later offer.
  apply_offer(offer, {}, {{kSource, "0"}});
  deliver_packet(vp8, kKeyframe);
  EXPECT_THAT(receive_packets(), IsEmpty());
}

TEST_F(PeerConnectionTest, StaticSourceIsAskedForTheKeyframeThatPrecededTheSubscription) {
  const Offer offer = make_offer({&vp8, 96, kRtxType});
  const auto count_requests = [&](Duration duration) {
    int count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms)
      count += connection.admit_idle_keyframe_request(now, kSource);
    return count;
  };
  connect(offer);
  apply_offer(offer, {}, {{kSource, "0"}});
  deliver_packet(vp8, kKeyframe);
  EXPECT_EQ(count_requests(5s), 0);
  connection.confirm_answer();
  EXPECT_EQ(count_requests(600ms), 1);
  EXPECT_EQ(count_requests(60s), 2);
  deliver_packet(vp8, kKeyframe);
  EXPECT_EQ(count_requests(60s), 0);
}

// Chromium probes its uplink with such copies.
TEST_F(PeerConnectionTest, RetransmissionOfAnOldPacketIsNoRestart) {
  start_publishing({&vp8, 96, kRtxType});
  for (uint16_t sequence = 1; sequence <= 9; ++sequence, now += 1s)
    send_media({true, 96, sequence, sequence * 90'000U, 1, {}, {}, kKeyframe});
  send_media({true, kRtxType, 1, 90'000, 2, {}, {}, Bytes{0, 1, 0x10, 0}});
  run_for(1s);
  EXPECT_EQ(track_payloads.size(), 9);
}

TEST_F(PeerConnectionTest, LastPacketOfAStaticSourceIsRepeatedUntilFeedbackReportsIt) {
  start_subscription({&vp8, 96, kRtxType});
  for (const int loss_count : {0, 1, 3}) {
    deliver_packet(vp8, kKeyframe);
    int packet_count = 0;
    for (int step = 0; step < 50; ++step, now += 100ms) {
      for (const Bytes& packet : receive_packets()) {
        if (++packet_count <= loss_count) continue;
        record_arrival(parse_media(packet));
        send_feedback();
      }
    }
    EXPECT_EQ(packet_count, loss_count + 1);
    EXPECT_FALSE(connection.admit_idle_keyframe_request(now, kSource));
  }
  deliver_packet(vp8, kDeltaFrame);
  run_for(4s);
  EXPECT_TRUE(connection.admit_idle_keyframe_request(now, kSource));
}

// Chromium sends a PLI 3 s after its last frame.
TEST_F(PeerConnectionTest, ReceiverOfAStaticSourceCausesNoKeyframeLoop) {
  start_subscription({&vp8, 96, kRtxType});
  for (int index = 0; index < 10 && std::cmp_equal(index, keyframe_request_count); ++index) {
    deliver_packet(vp8, kKeyframe);
    const Bytes packet = receive_packets().at(0);
    record_arrival(parse_media(packet));
    send_feedback();
    // The source's sender reports continue.
    connection.send_packet(now, kSource,
                           {.payload = rtp::RtcpWriter({.ssrc = 1}, "").get_datagram()}, vp8);
    run_for(3s);
    send_packet(rtp::RtcpWriter(1, "").add_picture_loss(parse_media(packet).ssrc).get_datagram());
  }
  EXPECT_LE(keyframe_request_count, 2);
}

TEST_F(PeerConnectionTest, ReceiverThatCannotDecodeAStaticSourceGetsKeyframes) {
  start_subscription({&vp8, 96, kRtxType});
  // A decoder error, a decoding timeout that the keyframe has not restarted, and a later request.
  for (const Duration delay : {200ms, 2900ms, 4500ms}) {
    deliver_packet(vp8, kKeyframe);
    const Bytes packet = receive_packets().at(0);
    record_arrival(parse_media(packet));
    send_feedback();
    run_for(delay);
    const auto initial_count = keyframe_request_count;
    send_packet(rtp::RtcpWriter(1, "").add_picture_loss(parse_media(packet).ssrc).get_datagram());
    EXPECT_EQ(keyframe_request_count, initial_count + 1);
  }
}

TEST_F(PeerConnectionTest, BrowserThatAcceptsNoDuplicatesGetsEachAudioFrameOnce) {
  const Offer offer = make_offer({&opus, 111});
  connect(offer);
  apply_offer(offer, {}, {{kSource, "0"}}, {.accepts_duplicates = false});
  connection.confirm_answer();
  measure_missing_audio(10);
  receive_packets();
  deliver_packet(opus, Bytes(80, 1));
  size_t packet_count = 0;
  for (int step = 0; step < 2; ++step, now += 10ms)
    packet_count += std::ranges::count(receive_packets(), 111, [](const Bytes& packet) {
      return parse_media(packet).payload_type;
    });
  EXPECT_EQ(packet_count, 1);
}

TEST_F(PeerConnectionTest, AnswersReferenceTime) {
  start_subscription({&vp8, 96});
  send_packet({0x80, 207, 0, 4, 0, 0, 0, 9, 4, 0, 0, 2, 1, 2, 3, 4, 5, 6, 7, 8});
  const Bytes reply = receive_packets().at(0);
  EXPECT_THAT(Bytes(reply.end() - 16, reply.end()),
              ElementsAre(5, 0, 0, 3, 0, 0, 0, 9, 3, 4, 5, 6, 0, 0, 0, 0));
}

// Otherwise the browser counts the gateway's hold as round-trip time.
TEST_F(PeerConnectionTest, ReferenceTimeReplyStatesItsDelay) {
  start_subscription({&vp8, 96});
  read_delay = 4ms;
  send_packet({0x80, 207, 0, 4, 0, 0, 0, 9, 4, 0, 0, 2, 1, 2, 3, 4, 5, 6, 7, 8});
  const Bytes reply = receive_packets().at(0);
  EXPECT_THAT(Bytes(reply.end() - 4, reply.end()), ElementsAre(0, 0, 1, 6));
}

}  // namespace
}  // namespace listcast::webrtc
