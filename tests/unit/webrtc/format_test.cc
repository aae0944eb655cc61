#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rtp/header_extension.h"
#include "rtp/rtcp.h"
#include "tests/support/webrtc_offer.h"
#include "webrtc/sdp.h"
#include "webrtc/srtp.h"

namespace listcast::webrtc {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(SdpTest, AnswerAcceptsLayersAndAnnouncesStreams) {
  const SectionAnswer answers[] = {{.is_receiving = true}, {.send_ssrc = 10, .stream_id = "s"}};
  const std::string answer = format_answer(parse_offer(testing::kWebRtcOffer), answers, {}, 1);
  for (const char* text : {"BUNDLE 0 1\r", "a=simulcast:recv q;f", "FID 10 11", "SAVPF 96 97\r"}) {
    EXPECT_THAT(answer, HasSubstr(text));
  }
  EXPECT_THAT(answer, ::testing::Not(HasSubstr("VP9")));
}

TEST(SdpTest, ErrorsNameTheDefect) {
  const std::array<const char*, 3> cases[] = {
      {"v=0", "", "not a session description"},
      {"a=mid:1", "a=mid:1\ra=x", "not a session description"},
      {"a=mid:1", "mid:1", "not a session description"},
      {"a=mid:1", "a=mid:1\r\nm=audio 9", "has no port, protocol or format"},
      {"sha-256", "sha-1", "no sha-256 fingerprint"},
      {"mid:1", "mid:0", "two sections have the mid 0"},
      {"rtpmap:98", "rtpmap:128", "payload type from 0 to 127"},
      {"a=rid:q send\r\na=rid:f send", "a=ssrc-group:SIM 7 8", "layers without RIDs"},
      {"a=rid:q", "a=rid:a send\r\na=rid:b send\r\na=rid:q", "4 simulcast layers"}};
  for (const auto& [original, replacement, expected_message] : cases) {
    const std::string text = absl::StrReplaceAll(testing::kWebRtcOffer, {{original, replacement}});
    EXPECT_THAT([&] { parse_offer(text); },
                ::testing::ThrowsMessage<SdpError>(HasSubstr(expected_message)));
  }
}

TEST(SdpTest, PayloadTypesThatCollideWithRtcpAreNeverSelected) {
  const auto parse_with = [](const char* original, const char* replacement) {
    return parse_offer(absl::StrReplaceAll(testing::kWebRtcOffer, {{original, replacement}}));
  };
  EXPECT_THAT([&] { parse_with("96", "72"); },
              ::testing::ThrowsMessage<SdpError>(HasSubstr("payload type 72")));
  EXPECT_FALSE(parse_with("97", "95").sections[1].formats.at(0).rtx_payload_type);
  // The gateway does not use VP9.
  EXPECT_EQ(parse_with("98", "64").sections[0].formats.size(), 1);
}

std::string append_video_section(const std::vector<std::string>& h264_parameters) {
  std::string types;
  std::string attributes;
  for (int type = 100; const std::string& parameters : h264_parameters) {
    types += fmt::format(" {}", type);
    attributes += fmt::format("a=rtpmap:{0} H264/90000\r\na=fmtp:{0} {1}\r\n", type++, parameters);
  }
  return fmt::format("{}m=video 9 UDP/TLS/RTP/SAVPF{}\r\na=mid:2\r\n{}", testing::kWebRtcOffer,
                     types, attributes);
}

TEST(SdpTest, H264IsMatchedByProfileAndModeAndConstrainedBaselineComesFirst) {
  const Offer offer = parse_offer(append_video_section(
      {"packetization-mode=1;profile-level-id=640c34", "profile-level-id=42e034",
       "packetization-mode=1;profile-level-id=42001f",
       "Profile-Level-Id=42E034; Packetization-Mode=1", "packetization-mode=10",
       "packetization-mode=1;profile-level-id=64001f", "packetization-mode=1;profile-level-id=x"}));
  EXPECT_THAT(offer.sections[2].formats,
              ElementsAre(::testing::Field(&PayloadFormat::payload_type, 103),
                          ::testing::Field(&PayloadFormat::payload_type, 100)));
}

TEST(SdpTest, SenderMayOmitThePacketizationModeAndTheNumberOfChannels) {
  const std::string text =
      append_video_section({""}) +
      "m=audio 9 UDP/TLS/RTP/SAVPF 97\r\na=mid:3\r\na=rtpmap:97 OPUS/48000\r\n";
  const Offer offer = parse_offer(text);
  EXPECT_EQ(offer.get_section("2").formats.front().codec->name, "h264");
  EXPECT_FALSE(offer.get_section("2").can_receive);
  EXPECT_EQ(offer.get_section("3").formats.front().codec->name, "opus");
}

TEST(SdpTest, FirstSectionWithoutASupportedFormatStillCarriesTheTransport) {
  const std::pair<const char*, const char*> cases[] = {
      {"m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "a=sctp-port:5000"},
      {"m=application 9 DTLS/SCTP 5000", "a=sctpmap:5000 webrtc-datachannel 65535"},
      {"m=video 9 UDP/TLS/RTP/SAVPF 98", "a=rtpmap:98 VP9/90000"}};
  for (const auto& [media_line, attribute] : cases) {
    std::string text = testing::kWebRtcOffer;
    text.insert(text.find("m="), fmt::format("{}\r\na=mid:x\r\n{}\r\n", media_line, attribute));
    const std::string answer =
        format_answer(parse_offer(text), std::vector<SectionAnswer>(3), {}, 1);
    EXPECT_THAT(answer, HasSubstr("BUNDLE x 0 1\r"));
    const size_t start = answer.find("m=");
    EXPECT_THAT(answer.substr(start, answer.find("\nm=", start) - start),
                ::testing::AllOf(::testing::StartsWith(media_line), HasSubstr(attribute),
                                 HasSubstr("a=inactive"), HasSubstr("a=candidate")));
  }
}

TEST(SdpTest, AnswerKeepsExtensionIdsAbove14AndThoseOfTheSession) {
  const std::string offer =
      absl::StrReplaceAll(testing::kWebRtcOffer,
                          {{"extmap:3 ", "extmap:200 "},
                           {"t=0 0\r\n", "t=0 0\r\na=extmap:15 urn:3gpp:video-orientation\r\n"}});
  const std::string answer =
      format_answer(parse_offer(offer), std::vector<SectionAnswer>(2), {}, 1);
  EXPECT_THAT(answer, HasSubstr("a=extmap:200 http"));
  EXPECT_THAT(answer, HasSubstr("a=extmap:15 urn:3gpp"));
}

TEST(TransportFeedbackTest, ReadsRunLengthAndVectorChunks) {
  const Bytes body = {0, 5, 0, 4, 0, 0, 1, 9, 0x40, 1, 0x98, 0, 0xff, 0xfc, 8, 4};
  const rtp::TransportFeedback expected{5, 9, {63ms, std::nullopt, 65ms, 66ms}};
  EXPECT_EQ(rtp::parse_transport_feedback(body), expected);
  EXPECT_EQ(rtp::parse_transport_feedback(rtp::encode_transport_feedback(expected)), expected);
  EXPECT_FALSE(rtp::parse_transport_feedback(ByteView(body).first(body.size() - 1)));
}

TEST(HeaderExtensionTest, FindsElementsOfBothForms) {
  for (const Bytes& extension :
       {Bytes{0xbe, 0xde, 0, 1, 0, 0x31, 7, 8}, Bytes{0x10, 0, 0, 1, 3, 2, 7, 8}}) {
    const ByteView element = rtp::find_extension_element(extension, 3);
    EXPECT_THAT(Bytes(element.begin(), element.end()), ElementsAre(7, 8));
    EXPECT_TRUE(rtp::find_extension_element(extension, 4).empty());
  }
}

TEST(SdpTest, AnswerPrefersRedAndAsksForDtx) {
  const std::string offer = std::string(testing::kWebRtcOffer) +
                            "m=audio 9 UDP/TLS/RTP/SAVPF 111 63\r\nc=IN IP4 0.0.0.0\r\na=mid:2\r\n"
                            "a=rtcp-xr:rcvr-rtt=all\r\na=rtpmap:111 opus/48000/2\r\n"
                            "a=rtpmap:63 red/48000/2\r\na=fmtp:63 111/111\r\n";
  const SectionAnswer answers[] = {{}, {}, {.is_receiving = true}};
  const std::string answer = format_answer(parse_offer(offer), answers, {}, 1);
  for (const char* text : {"SAVPF 63 111\r", "a=fmtp:63 111/111", "usedtx=1", "rcvr-rtt=all"}) {
    EXPECT_THAT(answer, HasSubstr(text));
  }
}

TEST(SrtpTest, RefusesAlteredAndRepeatedPackets) {
  SrtpSession session({});
  Bytes packet = {0x80, 96, 0, 1};
  packet.resize(40 + kMaxSrtpTrailerSize);
  packet.resize(session.protect_packet(packet.data(), 40));
  Bytes altered = packet;
  Bytes repeated = packet;
  ++altered[20];
  EXPECT_EQ(session.unprotect_packet(altered), 0);
  EXPECT_EQ(session.unprotect_packet(packet), 40);
  EXPECT_EQ(session.unprotect_packet(repeated), 0);
}

TEST(SdpTest, RefusesOversizedSections) {
  const auto repeat_text = [](std::string_view text, size_t count) {
    return fmt::to_string(fmt::join(std::vector(count, text), ""));
  };
  const std::string offer = testing::kWebRtcOffer;
  EXPECT_NO_THROW(parse_offer(offer + repeat_text("a=x\r\n", 400)));
  for (const std::string& suffix :
       {repeat_text("a=x\r\n", 600), repeat_text("a=x\r", 600), repeat_text("a=x\n", 600),
        "m=audio 9 RTP/AVP" + repeat_text(" 0", 600) + "\r\na=mid:2\r\n"}) {
    EXPECT_THROW(parse_offer(offer + suffix), SdpError) << suffix.substr(0, 20);
  }
}

}  // namespace
}  // namespace listcast::webrtc
