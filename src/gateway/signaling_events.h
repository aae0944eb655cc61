// What a gateway tells a browser, in any signaling protocol (docs/gateway.md).
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "client/common/event.h"
#include "cluster/cluster_config.h"
#include "gateway/turn_access.h"
#include "listcast/types.h"

namespace listcast::gateway {

struct OfferRequest;

// Of a browser's RTCPeerConnections. The main one carries everything, unless the browser publishes
// on a second one.
enum class ConnectionRole : uint8_t { kMain, kUplink };

struct GatewaysEvent {
  // The name of this one.
  std::string gateway;
  // Valid during SignalingSession::handle_event.
  std::vector<const cluster::GatewayNode*> gateways;
  // The names of rank_standby_sites.
  std::vector<std::string> standby_sites;
};

struct JoinedEvent {
  std::string call;
  std::string identity;
  uint32_t member_id = 0;
  uint64_t call_id = 0;
  uint64_t roster_version = 0;
  GatewaysEvent gateways;
  std::optional<TurnAccess> turn;
};

// The call prefers another gateway of this site. The WebSocket closes after it.
struct RedirectEvent {
  GatewaysEvent gateways;
};

// The join waits for a JoinConfirmationRequest. Only one with a page id causes this.
struct ConfirmJoinEvent {};

struct ProbeResultEvent {
  bool reaches_cluster = false;
  // Whether the gateway is healthy, and would admit a join.
  bool has_room = false;
  // Of the saved roster, if the probe has read it.
  std::optional<uint64_t> roster_version;
};

struct StandbyReadyEvent {
  std::string gateway;
  // See topology::MachineId.
  uint32_t machine = 0;
};

// Answers a HandoverRequest.
struct HandoverReadyEvent {};

// The leave is saved.
struct LeftEvent {};

struct AnswerEvent {
  std::string sdp;
  // What it answers.
  const OfferRequest& offer;
  ConnectionRole role = ConnectionRole::kMain;
};

// Replaces the record for a ResumeRequest, and the TURN credentials.
struct ResumptionEvent {
  std::string record;
  std::optional<TurnAccess> turn;
};

// A browser leaves a gateway that is kSlow or has kNoRelay for one that is kGood.
enum class Health : uint8_t { kGood, kDoubtful, kSlow, kNoRelay };

// As HeartbeatSchedule selects, and to a standby for each HeartbeatRequest.
struct HeartbeatEvent {
  // Since the browser's last datagram.
  Duration silence{};
  Health health = Health::kGood;
};

struct ErrorEvent {
  std::string_view code;
  std::string message;
  // Empty, a result of get_request_type, "token", or the type of an invalid message.
  std::string request_type;
  // The WebSocket closes after it.
  bool is_fatal = false;
  std::optional<Duration> retry_delay;
  // For the code "removed": it was a kick or the call's end, and no expiry.
  bool is_by_backend = false;
};

// This event and the next four are sent when they differ from the previous one.
struct StateAppliedEvent {
  uint64_t version = 0;

  bool operator==(const StateAppliedEvent&) const = default;
};

struct GrantsEvent {
  uint64_t roster_version = 0;
  bool can_publish = false;
  bool can_subscribe = false;
  bool can_publish_data = false;

  bool operator==(const GrantsEvent&) const = default;
};

// A simulcast group is one source, with the id of its lowest layer.
struct SourceDescription {
  uint8_t track_id = 0;
  TrackKind kind = TrackKind::kAudio;
  std::string codec;
  std::string label;
  bool is_muted = false;
  size_t layer_count = 1;

  bool operator==(const SourceDescription&) const = default;
};

struct ParticipantDescription {
  uint32_t member_id = 0;
  std::string identity;
  // Absent unless the member is known to be a browser.
  std::optional<std::string> metadata;
  std::vector<SourceDescription> tracks;
  // Whether `tracks` are those of a resumption record, which the member has yet to confirm.
  bool has_outdated_tracks = false;
  // The member's StateRequest::details, or empty. Absent until the member has answered.
  std::optional<std::string> details;
  // See MemberInfo.
  Profile profile;
  SourceMask muted_sources = 0;

  bool operator==(const ParticipantDescription&) const = default;
};

struct ParticipantsEvent {
  uint64_t roster_version = 0;
  // All other visible members.
  std::vector<ParticipantDescription> participants;
  Profile own_profile;
  // Those that the backend has muted, or that the browser's grants exclude.
  SourceMask own_muted_sources = 0;
  std::string call_metadata;
  // The highest in the roster, hidden members included.
  uint32_t last_member_id = 0;

  bool operator==(const ParticipantsEvent&) const = default;
};

struct SpeakersEvent {
  // The loudest first.
  std::vector<uint32_t> member_ids;

  bool operator==(const SpeakersEvent&) const = default;
};

struct PublicationDemand {
  std::string mid;
  std::string label;
  // By layer, lowest first: whether the browser should send it.
  std::vector<bool> needed_layers;

  bool operator==(const PublicationDemand&) const = default;
};

// Sent when it changes. Until then, and for a publication that it omits, all layers are needed.
struct LayerDemandEvent {
  // The video publications.
  std::vector<PublicationDemand> publications;
};

// The browser has to turn a video itself, because it has not negotiated the orientation extension.
struct RotationEvent {
  uint32_t member_id = 0;
  uint8_t track_id = 0;
  // Clockwise.
  int degrees = 0;
};

struct Receipt {
  uint32_t member_id = 0;
  // Of the newest message that it has confirmed. Absent if it receives none.
  std::optional<uint32_t> sequence;

  bool operator==(const Receipt&) const = default;
};

struct ReceiptsEvent {
  std::vector<Receipt> receipts;

  bool operator==(const ReceiptsEvent&) const = default;
};

struct IncomingMessage {
  uint32_t member_id = 0;
  std::string identity;
  uint32_t sequence = 0;
  std::string text;
};

// A sender's next messages follow once MemberState::received_sequence confirms these.
struct MessagesEvent {
  std::vector<IncomingMessage> messages;
};

enum class Quality : uint8_t { kExcellent, kGood, kPoor, kLost, kUnknown };

struct LossyHop {
  // "uplink", "downlink" or "upstream".
  std::string_view kind;
  std::string name;
};

struct MemberQuality {
  uint32_t member_id = 0;
  Quality quality = Quality::kExcellent;
  // A fraction.
  double loss = 0;
  std::optional<LossyHop> lossy_hop;
  std::vector<uint8_t> stalled_track_ids;
};

// Every second.
struct QualityEvent {
  // The browser itself first.
  std::vector<MemberQuality> members;
};

struct TokenResultEvent {
  uint32_t token_version = 0;
  bool is_accepted = false;
};

struct ReachableEvent {};

struct PartitionedEvent {
  // Set if all members hear each other. They should then move only for a later saved roster.
  std::optional<uint64_t> roster_version;
  size_t member_count = 0;
};

// With ClientCore::confirm_data, the session confirms a reliable one once the browser has it.
struct DataEvent {
  const client::ReceivedData& message;
};

struct DataResultEvent {
  const DataResult& result;
  // Other than kOk if a DataRequest's message was refused.
  ErrorCode error = ErrorCode::kOk;
};

// Of a request that the session has made of its core.
struct RequestResultEvent {
  const RequestResult& result;
};

// The DTLS handshake has completed, or ICE has found a route for a continued connection.
struct ConnectedEvent {
  ConnectionRole role = ConnectionRole::kMain;
};

// A record of DTLS application data.
struct TransportDataEvent {
  ByteView packet;
  ConnectionRole role = ConnectionRole::kMain;
};

using Event =
    std::variant<GatewaysEvent, JoinedEvent, RedirectEvent, ConfirmJoinEvent, ProbeResultEvent,
                 StandbyReadyEvent, HandoverReadyEvent, LeftEvent, AnswerEvent, ResumptionEvent,
                 HeartbeatEvent, ErrorEvent, StateAppliedEvent, GrantsEvent, ParticipantsEvent,
                 SpeakersEvent, LayerDemandEvent, RotationEvent, ReceiptsEvent, MessagesEvent,
                 QualityEvent, TokenResultEvent, ReachableEvent, PartitionedEvent, DataEvent,
                 DataResultEvent, RequestResultEvent, ConnectedEvent, TransportDataEvent>;

}  // namespace listcast::gateway
