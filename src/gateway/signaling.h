// The messages from a browser (docs/gateway.md).
#pragma once

#include <map>
#include <variant>

#include "webrtc/peer_connection.h"

namespace listcast::gateway {

// Becomes an `error` message.
class SignalingError : public std::runtime_error {
 public:
  // `code` has static storage.
  SignalingError(std::string_view code, const std::string& message)
      : std::runtime_error(message), code_(code) {}
  std::string_view get_code() const { return code_; }

 private:
  std::string_view code_;
};

struct JoinRequest {
  std::string token;
};

struct StandbyRequest {
  std::string record;
};

struct ResumeRequest {
  std::string record;
  uint16_t attempt = 1;
};

struct Publication {
  std::string label;
  bool is_muted = false;
  const rtp::Codec* codec = nullptr;
  size_t layer_count = 1;
};

using Publications = std::map<std::string, Publication>;  // By mid

struct OfferRequest {
  webrtc::Offer offer;
  Publications publications;
  std::map<webrtc::SourceId, std::string> subscriptions;
};

struct MuteRequest {
  std::string label;
  bool is_muted = false;
};

struct SenderRequest {
  std::string identity;
  bool is_accepted = false;
};

struct PreferenceRequest {
  std::string identity;
  VideoPreference preference;
};

struct MessageRequest {
  std::string text;
};

struct RefreshRequest {
  std::string token;
};

struct LeaveRequest {};

using Request =
    std::variant<JoinRequest, StandbyRequest, ResumeRequest, OfferRequest, MuteRequest,
                 SenderRequest, PreferenceRequest, MessageRequest, RefreshRequest, LeaveRequest>;

// Throws SignalingError or webrtc::SdpError. Sets `type` first, if `text` has one.
Request parse_request(std::string_view text, std::string& type);

}  // namespace listcast::gateway
