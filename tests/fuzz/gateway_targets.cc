#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "gateway/ice_tcp_listener.h"
#include "gateway/json_requests.h"
#include "gateway/json_text.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/webrtc_offer.h"
#include "webrtc/srtp_transport.h"
#include "webrtc/stun.h"

namespace listcast::fuzz {
namespace {

std::vector<Bytes> make_requests() {
  auto offer = nlohmann::json::parse(R"({"type": "offer",
      "publications": [{"mid": "0", "label": "camera"}],
      "subscriptions": [{"mid": "1", "member_id": 1, "track_id": 2}]})");
  offer["sdp"] = testing::kWebRtcOffer;
  return {copy_bytes(offer.dump()), copy_bytes(R"({"type":"resume","record":"a","attempt":1})"),
          copy_bytes(R"({"type": "state", "version": 1, "muted_labels": ["a"], "metadata": "",
              "excluded_identities": ["b"], "members": [{"member_id": 1, "max_layer": 1}],
              "messages": [{"sequence": 1, "text": "a", "recipients": [1]}]})")};
}

// The two libraries round differently.
nlohmann::json clear_fractions(nlohmann::json value) {
  if (value.is_number_float()) return 0.0;
  if (!value.is_structured()) return value;
  for (nlohmann::json& element : value) element = clear_fractions(std::move(element));
  return value;
}

void compare_json_parsers(ByteView input) {
  const nlohmann::json value = gateway::parse_json(as_text(input), SIZE_MAX);
  if (value.is_discarded()) return;
  // It throws on invalid UTF-8.
  const std::string text = value.dump();
  check_property(nlohmann::json::parse(gateway::quote_json_string(text)) == text,
                 "quoting keeps the text");
  try {
    check_property(clear_fractions(nlohmann::json::parse(input)) == clear_fractions(value),
                   "both parsers read the same value");
  } catch (const nlohmann::json::out_of_range&) {
    // Boost.JSON reads such a number as infinity.
  }
}

void answer_request(ByteView input) {
  compare_json_parsers(input);
  std::string type;
  try {
    const gateway::Request request = gateway::parse_request(as_text(input), type);
    if (const auto* message = std::get_if<gateway::OfferMessage>(&request)) {
      const webrtc::Offer offer = message->parse().offer;
      const std::vector<webrtc::SectionAnswer> answers(offer.sections.size(), {.send_ssrc = 1});
      webrtc::format_answer(offer, answers, {}, 1);
    }
  } catch (const gateway::SignalingError& error) {
    check_property(!error.get_code().empty(), "an error has a code");
  } catch (const webrtc::SdpError&) {
    check_property(type == "offer", "only an offer has SDP");
  }
}

std::vector<Bytes> make_datagrams() {
  Bytes input;
  const Bytes extension = {0xbe, 0xde, 0, 1, 0x10, 20, 0, 0};
  append_part(input, rtp::encode_packet({true, 96, 1, 1, 2, {}, extension}), "\x90\x80\x01\x10");
  append_part(input, rtp::encode_packet({true, 96, 3, 3, 2}), "\x10\x11");
  append_part(input, rtp::encode_packet({true, 97, 1, 2, 3}), {"\0\x02\x10\x11", 4});
  append_part(input,
              rtp::RtcpWriter(1, "")
                  .add_nack(2, std::array<uint16_t, 1>{3000})
                  .add_transport_feedback(2, {1, 0, {1ms, {}, 90ms}})
                  .get_datagram(),
              "");
  append_part(input, Bytes{0, 1, 0, 8, 0x21, 0x12, 0xa4, 0x42}, {"transaction.\0\6\0\4ab:c", 20});
  return {input};
}

void forward_datagrams(ByteView input) {
  static const webrtc::MediaSection kSection =
      webrtc::parse_offer(testing::kWebRtcOffer).sections[1];
  TimePoint now{1h};
  webrtc::Counters counters;
  webrtc::Downlink downlink(
      [](std::span<const webrtc::PaddedPacket> packets) {
        for (const auto& [packet, padding_size] : packets) {
          Bytes datagram(packet->get_size() + padding_size);
          packet->write_datagram(datagram.data(), padding_size);
          check_property(rtp::parse_packet(datagram).has_value(), "the output is valid RTP");
        }
      },
      [] { return nullptr; });
  webrtc::SendStream sender(kSection, 2, downlink, counters);
  webrtc::ReceiveStream receiver(
      kSection.formats[0],
      {.audio_level = 1, .orientation = 2, .color_space = 4, .capture_time = 5},
      [&](ByteView payload, PacketFlags flags) {
        sender.send_packet(now, rtp::SourcePacket({.flags = flags, .payload = payload}),
                           *kSection.formats[0].codec);
        return true;
      });
  webrtc::ArrivalLog arrivals;
  split_parts(input, [&](ByteView part) {
    if (const auto request = webrtc::BindingRequest::parse(part)) {
      check_property(!request->has_valid_integrity(request->get_username_fragment()), "no forgery");
      request->encode_response({}, "password");
    } else if (const auto packet = rtp::parse_packet(part)) {
      arrivals.add_packet(now, packet->sequence);
      receiver.handle_packet(now, *packet);
      rtp::split_red_packet(*packet);
      constexpr size_t kMaxSize = 8;
      for (const auto split_payload : {rtp::split_vp8_payload, rtp::split_h264_payload}) {
        if (packet->payload.size() <= kMaxSize) break;
        for (const Bytes& payload : split_payload(packet->payload, kMaxSize)) {
          check_property(payload.size() <= kMaxSize, "a fragment fits max_size");
        }
      }
    } else if (const auto content = rtp::parse_rtcp(part)) {
      for (const auto& feedback : content->transport_feedback)
        downlink.handle_feedback(now, feedback);
      for (const auto& missing : content->missing_packets)
        sender.repair_packet(now, missing.second);
    }
    rtp::RtcpWriter writer(1, "");
    receiver.handle_timeout(now += part.size() * 1ms, writer);
    downlink.handle_timeout(now);
    writer.add_transport_feedback(2, arrivals.take_feedback());
    check_property(rtp::parse_rtcp(writer.get_datagram()).has_value(), "feedback is valid RTCP");
  });
}

std::vector<Bytes> make_numbered_offers() {
  return {copy_bytes(std::string("\x60\x61") + testing::kWebRtcOffer),
          copy_bytes(std::string("\x48\x5f") + testing::kWebRtcOffer)};
}

// The first two bytes replace the payload types 96 and 97 of the offer that follows them.
void encrypt_offered_formats(ByteView input) {
  if (input.size() < 2) return;
  webrtc::Offer offer;
  try {
    offer = webrtc::parse_offer(absl::StrReplaceAll(
        std::string(as_text(input.subspan(2))),
        {{"96", std::to_string(input[0] % 128)}, {"97", std::to_string(input[1] % 128)}}));
  } catch (const webrtc::SdpError&) {
    return;
  }
  webrtc::Counters counters;
  webrtc::SrtpTransport transport([](ByteView /*batch*/, size_t /*datagram_size*/) {}, counters);
  transport.set_keys({});
  webrtc::Downlink downlink(std::bind_front(&webrtc::SrtpTransport::send_packets, &transport),
                            [] { return nullptr; });
  const Bytes keyframe{0x10, 0x10, 0, 0, 0x9d, 1, 0x2a, 16, 0, 16, 0};
  const Bytes packet = rtp::encode_packet({true, 96, 1, 1, 1, {}, {}, keyframe});
  TimePoint now{1h};
  for (uint32_t ssrc = 0; const webrtc::MediaSection& section : offer.sections) {
    if (section.formats.empty()) continue;
    webrtc::SendStream sender(section, ssrc += 2, downlink, counters);
    sender.send_packet(now, rtp::SourcePacket({.flags = {true, true}, .payload = packet}),
                       *section.formats[0].codec);
    downlink.handle_timeout(now += 100ms);
  }
  check_property(counters.invalid_rtp_count == 0, "every packet is encrypted");
}

std::vector<Bytes> make_streams() {
  return {{3, 0, 2, 0x80, 0x60, 0, 0, 0, 5, 1}};
}

// The first byte selects the size of the reads.
void read_stream(ByteView input) {
  const auto list_frames = [&](size_t read_size) {
    std::vector<Bytes> frames;
    Bytes buffer;
    split_datagram_batch(input.subspan(1), read_size, [&](ByteView part) {
      buffer.insert(buffer.end(), part.begin(), part.end());
      gateway::consume_frames(buffer, [&](ByteView frame) {
        frames.emplace_back(frame.begin(), frame.end());
        return true;
      });
    });
    return std::pair(frames, buffer);
  };
  if (input.empty()) return;
  check_property(list_frames(1 + input[0]) == list_frames(input.size()),
                 "the frames do not depend on the size of the reads");
}

[[maybe_unused]] const bool kAreRegistered =
    register_target("signaling", {make_requests, answer_request}) &&
    register_target("offered_formats", {make_numbered_offers, encrypt_offered_formats}) &&
    register_target("ice_tcp", {make_streams, read_stream}) &&
    register_target("webrtc", {make_datagrams, forward_datagrams});

}  // namespace
}  // namespace listcast::fuzz
