#include <absl/strings/escaping.h>

#include "auth/token.h"
#include "backend/update_format.h"
#include "membership/roster_codec.h"
#include "record/member_recording.h"
#include "rtp/rtcp.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

using Action = directory::AdminRequest::Action;

std::vector<Bytes> make_claims() {
  return {copy_bytes(R"({"sub":"a","exp":9,"nbf":1,"name":"n","attributes":{"k":"v"},"video":
              {"room":"r","roomJoin":true,"canPublishData":true,"canPublishSources":["camera"]}})"),
          copy_bytes(R"({"sub":"a","exp":9,"call":"c","hidden":true,"publish_sources":["screen"],
              "profile":{"metadata":"m","attributes":{"k":""}}})")};
}

void parse_claims(ByteView input) {
  const auto claims =
      auth::parse_token("eyJhbGciOiJIUzI1NiJ9." +
                        absl::WebSafeBase64Escape(std::string(as_text(input))) + ".a")
          .claims;
  if (!claims) return;
  const membership::Roster roster{
      .members = {
          {.identity = claims->identity, .grants = claims->grants, .profile = claims->profile}}};
  check_property(membership::decode_roster(encode_roster(roster)) == roster,
                 "a roster holds what a token claims");
}

std::vector<Bytes> make_updates() {
  return {copy_bytes(R"({"mute":["camera"],"unmute":["screen"],"name":"n","attributes":{"k":"v"},
              "grants":{"publish":false,"publish_sources":["microphone"]}})"),
          copy_bytes(R"({"metadata":"m","max_members":3,"empty_timeout_s":9})"),
          copy_bytes(R"({"topic":"t","base64":"AP8=","recipients":["a"]})")};
}

void parse_update(ByteView input) {
  try {
    backend::parse_data_request({.query = {{"call", "c"}}, .body = std::string(as_text(input))});
  } catch (const http::HttpError& error) {
    check_property(error.get_status() == 400, "a malformed data request is the caller's error");
  }
  for (const Action action : {Action::kUpdateMember, Action::kCreate}) {
    http::HttpRequest request{.query = {{"call", "c"}, {"identity", "i"}},
                              .body = std::string(as_text(input))};
    try {
      request.body = backend::serialize_update(backend::parse_update_request(action, request));
    } catch (const http::HttpError&) {
      continue;
    }
    check_property(
        backend::serialize_update(backend::parse_update_request(action, request)) == request.body,
        "a forwarded update is the same");
  }
}

std::vector<Bytes> make_packets() {
  Bytes input;
  uint16_t sequence = 0;
  for (const char* payload : {"\x67\x42\x40\x1e\xda\x05\x07\xe4", "\x7c\x85.", "\x7c\x45.",
                              "\x10\x10\x01\x01\x9d\x01\x2a\x10\x01\x10\x01"}) {
    ++sequence;
    append_part(input, rtp::encode_packet({sequence > 2, 96, sequence, sequence / 4U, 2}), payload);
  }
  append_part(input, rtp::RtcpWriter(rtp::SenderReport{2}, "a").get_datagram(), "");
  return {input};
}

void record_packets(ByteView input) {
  for (const rtp::Codec& codec : rtp::kCodecs) {
    TimePoint now;
    record::MemberRecording recording;
    recording.add_track({.config = {codec.kind, std::string(codec.name)}});
    split_parts(input, [&](ByteView part) {
      recording.handle_packet(now += part.size() * 1ms, {.payload = part});
    });
    for (const record::Frame& frame : recording.take_frames(kNever)) {
      check_property(frame.time <= now.time_since_epoch() + 1h,
                     "no timestamp makes the file much longer than the call");
    }
  }
}

[[maybe_unused]] const bool kIsRegistered =
    register_target("room_claims", {make_claims, parse_claims}) &&
    register_target("room_update", {make_updates, parse_update}) &&
    register_target("recording", {make_packets, record_packets});

}  // namespace
}  // namespace listcast::fuzz
