// The messages from a browser (docs/gateway.md).
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <variant>

#include "webrtc/peer_connection.h"

namespace listcast::gateway {

inline constexpr size_t kMaxMessageBytes = 1000;
inline constexpr size_t kMaxMetadataBytes = 512;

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

// `request_type` may be empty.
nlohmann::json describe_error(const SignalingError& error, std::string_view request_type,
                              bool is_fatal);

struct JoinRequest {
  std::string token;
  // From the opening of the WebSocket until the browser may abandon this join.
  Duration timeout{};
  // See membership::JoinParameters::join_order.
  uint64_t join_order = 0;

  bool has_page_id() const { return join_order > UINT32_MAX; }
};

struct JoinConfirmationRequest {};

// Undoes a join that another connection has sent.
struct CancelJoinRequest {
  JoinRequest join;
};

struct ProbeRequest {
  std::string record;
};

struct StandbyRequest {
  std::string record;
  // Whether the browser moves as soon as this connection has media.
  bool is_urgent = false;
};

struct ResumeRequest {
  std::string record;
  uint16_t attempt = 1;
};

struct Publication {
  std::string label;
  const rtp::Codec* codec = nullptr;
  size_t layer_count = 1;
  // In the offer's list. Earlier publications get lower track ids, which receivers prefer.
  size_t index = 0;
};

using Publications = std::map<std::string, Publication>;  // By mid

struct OfferRequest {
  webrtc::Offer offer;
  Publications publications;
  std::map<webrtc::SourceId, std::string> subscriptions;
  webrtc::SubscriptionOptions options;
};

// An `offer` whose fields have yet to be read, which takes too long for a media thread.
struct OfferMessage {
  std::shared_ptr<const nlohmann::json> fields;
};

struct AnswerAppliedRequest {};

// What the browser expects of one other member, and has received from it.
struct MemberState {
  VideoPreference video_preference;
  uint32_t received_sequence = 0;
};

struct OutgoingMessage {
  uint32_t sequence = 0;
  std::string text;
  std::set<uint32_t> recipients;
};

// Replaces the previous state completely, except that `messages` add to the earlier ones.
struct StateRequest {
  uint64_t version = 0;
  // Empty unless the application has refreshed it.
  std::string token;
  // Counts the application's refreshes, so that a result names its token.
  uint32_t token_version = 0;
  // The newest that the browser has applied. A resumed core's can be older.
  uint64_t roster_version = 0;
  std::string metadata;
  std::set<std::string> muted_labels;
  SourceFilter source_filter;
  std::map<uint32_t, MemberState> members;  // By member id
  std::vector<OutgoingMessage> messages;
};

struct HeartbeatRequest {};

struct LeaveRequest {
  // Names the membership on a connection that is not active.
  std::optional<ResumeRequest> resumption;
};

using Request = std::variant<JoinRequest, JoinConfirmationRequest, CancelJoinRequest, ProbeRequest,
                             StandbyRequest, ResumeRequest, OfferMessage, AnswerAppliedRequest,
                             StateRequest, HeartbeatRequest, LeaveRequest>;

// Throws SignalingError. Sets `type` first, if `text` has one.
Request parse_request(std::string_view text, std::string& type);
// The same for a connection that has proved no membership. Refuses, before it reads their content,
// the types that need one and a message of many values.
Request parse_unauthorized_request(std::string_view text, std::string& type);
// Throws SignalingError or webrtc::SdpError.
OfferRequest parse_offer_message(const OfferMessage& message);
// Whether `text` is a `join_confirmation` or a `leave` without a record. Takes constant time.
bool concerns_pending_join(std::string_view text);

}  // namespace listcast::gateway
