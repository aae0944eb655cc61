// What a browser asks of its gateway, in any signaling protocol (docs/gateway.md).
#pragma once

#include <functional>
#include <map>
#include <variant>

#include "gateway/signaling_error.h"
#include "gateway/signaling_events.h"
#include "webrtc/peer_connection.h"

namespace listcast::gateway {

inline constexpr size_t kMaxMessageBytes = 1000;
inline constexpr size_t kMaxMetadataBytes = 512;
// Of StateRequest::details. A browser with details has no metadata and sends no chat.
inline constexpr size_t kMaxDetailsBytes = 1900;

struct JoinRequest {
  std::string token;
  // From the opening of the WebSocket until the browser may abandon this join.
  Duration timeout{};
  // See membership::JoinParameters::join_order.
  uint64_t join_order = 0;
  // Whether the browser follows a RedirectEvent.
  bool accepts_redirect = false;
  // Whether a refusal leads to another attempt. Otherwise the join waits for a burst to pass.
  bool is_retried = true;
  // Optional. Runs on another thread, and refuses the join with a SignalingError or a
  // webrtc::SdpError before it changes anything.
  std::function<void()> check_offer;
  // Optional. That of the browser's ended membership. See JoinParameters::predecessor.
  std::string previous_record;

  bool has_page_id() const { return join_order > UINT32_MAX; }
};

struct JoinConfirmationRequest {};

// Undoes a join that another connection has sent.
struct CancelJoinRequest {
  JoinRequest join;
};

struct ProbeRequest {
  std::string record;
  bool reads_roster = false;
};

struct StandbyRequest {
  std::string record;
  // Whether the browser moves as soon as this connection has media.
  bool is_urgent = false;
  // The site of the browser's active gateway. Empty means this gateway's.
  std::string active_site;
  // Whether that gateway has failed. A draining gateway admits only such requests.
  bool is_failover = false;
};

struct ResumeRequest {
  std::string record;
  uint16_t attempt = 1;
  // Whether the previous gateway has sent a HandoverReadyEvent, and its connection stays open.
  bool is_handover = false;
  // As in StandbyRequest.
  bool is_failover = false;
  // Whether the refusal of an expired record should name a removal by the backend or by another
  // join.
  bool reports_removal = false;
};

// Asks the directory first. It joins if the member has left or expired, and else resumes.
struct RebuildRequest {
  ResumeRequest resumption;
  JoinRequest join;
};

// The browser is about to resume elsewhere, and keeps this connection open meanwhile.
struct HandoverRequest {};

struct Publication {
  std::string label;
  const rtp::Codec* codec = nullptr;
  size_t layer_count = 1;
  // In the offer's list. Earlier publications get lower track ids, which receivers prefer.
  size_t index = 0;
  // By layer, if the browser chooses them.
  std::vector<uint8_t> track_ids;

  std::optional<uint8_t> find_track_id(size_t layer) const {
    return layer < track_ids.size() ? std::optional(track_ids[layer]) : std::nullopt;
  }
};

using Publications = std::map<std::string, Publication>;  // By mid

struct OfferRequest {
  webrtc::Offer offer;
  Publications publications;
  std::map<webrtc::SourceId, std::string> subscriptions;
  webrtc::SubscriptionOptions options;
  // Sections that send, and whose publications follow later.
  std::set<std::string> unannounced_mids;
  // The client has no signaling that could tell it of the session's end, so DTLS does.
  bool needs_close_notice = false;
};

// An offer that has yet to be parsed, which takes too long for a media thread.
struct OfferMessage {
  // Runs on another thread. Throws SignalingError or webrtc::SdpError.
  std::function<OfferRequest()> parse;
  // Optional. Runs on the media thread, just before the result of `parse` is applied.
  std::function<void(TimePoint now, OfferRequest& request)> complete;
  ConnectionRole role = ConnectionRole::kMain;
};

struct AnswerAppliedRequest {};

// What the browser expects of one other member, and has received from it.
struct MemberState {
  VideoPreference video_preference;
  uint32_t received_sequence = 0;
  // See webrtc::PeerConnection::set_thumbnail_members.
  bool is_thumbnail = false;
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
  // For the signaling sessions of the other browsers. See ParticipantDescription::details.
  std::string details;
};

struct OutgoingData {
  client::DataOrigin origin;
  std::string payload;
  DataOptions options;
  // The browser has passed it to an earlier gateway too.
  bool is_repeated = false;
};

// See ClientCore::confirm_data.
struct DataConfirmation {
  uint32_t sender_id = 0;
  uint64_t message_id = 0;
  uint64_t missing_id = 0;
};

struct DataRequest {
  std::vector<OutgoingData> messages;
  std::vector<DataConfirmation> confirmations;
};

// A RequestResultEvent answers it.
struct ProfileRequest {
  ProfileUpdate update;
};

struct HeartbeatRequest {
  // See HeartbeatSchedule.
  bool is_quiet = false;
};

struct LeaveRequest {
  // Names the membership on a connection that is not active.
  std::optional<ResumeRequest> resumption;
  // The browser gets no outcomes, so the leave follows its reliable messages.
  bool awaits_data = false;
};

using Request = std::variant<JoinRequest, JoinConfirmationRequest, CancelJoinRequest, ProbeRequest,
                             StandbyRequest, ResumeRequest, OfferMessage, AnswerAppliedRequest,
                             StateRequest, HeartbeatRequest, DataRequest, ProfileRequest,
                             LeaveRequest, HandoverRequest, RebuildRequest>;

// Returns the name by which an ErrorEvent refers to `request`.
inline std::string_view get_request_type(const Request& request) {
  constexpr std::array<std::string_view, std::variant_size_v<Request>> kTypes{
      "join",  "join_confirmation", "cancel_join", "probe",     "standby", "resume",
      "offer", "answer_applied",    "state",       "heartbeat", "data",    "update_profile",
      "leave", "hand_over",         "resume"};
  return kTypes[request.index()];
}

}  // namespace listcast::gateway
