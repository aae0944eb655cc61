// Public value types of the Listcast SDK. This header depends on the standard library only.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "listcast/member.h"

namespace listcast {

inline constexpr std::size_t kMaxPayloadBytes = 2048;
inline constexpr std::size_t kMaxTracksPerMember = 16;
// Limit of TrackConfig::codec and TrackConfig::label.
inline constexpr std::size_t kMaxTrackLabelBytes = 256;
// Limit of the sum of both over a member's published tracks.
inline constexpr std::size_t kMaxTotalTrackLabelBytes = 1280;
// Limits of a data message: its payload, its topic and its list of recipients.
inline constexpr std::size_t kMaxDataBytes = 16384;
inline constexpr std::size_t kMaxDataTopicBytes = 256;
inline constexpr std::size_t kMaxDataRecipientCount = 64;
// The target bit rate of an uplink without a known limit.
inline constexpr std::uint64_t kUnlimitedBitRate = UINT64_MAX;
// What a client sends at most while it sends direct copies. It fits an uplink of 5 Mbps.
inline constexpr std::uint64_t kDefaultMaxDirectBitRate = 4'700'000;

enum class ErrorCode : std::uint8_t {
  kOk,
  kInvalidArgument,
  kNotJoined,
  kUnknownTrack,
  kTrackMuted,
  kTooManyTracks,
  kPayloadTooLarge,
  kInvalidToken,
  kTokenExpired,
  kPermissionDenied,
  kCallFull,
  // No directory majority is reachable, or the directory is overloaded.
  kDirectoryUnavailable,
  // Reserved. A request that a later one has replaced is still saved or refused by itself.
  kSuperseded,
  // Too many reliable data messages await their results.
  kQueueFull,
  // See RequestOutcome::kUnconfirmed.
  kUnconfirmed,
};

constexpr std::string_view to_string(ErrorCode code) {
  constexpr std::string_view kNames[] = {"ok",
                                         "invalid_argument",
                                         "not_joined",
                                         "unknown_track",
                                         "track_muted",
                                         "too_many_tracks",
                                         "payload_too_large",
                                         "invalid_token",
                                         "token_expired",
                                         "permission_denied",
                                         "call_full",
                                         "directory_unavailable",
                                         "superseded",
                                         "queue_full",
                                         "unconfirmed"};
  return kNames[static_cast<std::size_t>(code)];
}

// Membership

// Identifies one directory request of one client. The first value is 1.
using RequestId = std::uint64_t;

enum class RequestKind : std::uint8_t {
  kJoin,
  kLeave,
  kSourceFilter,
  kReadMembership,
  kRefreshToken,
  kUpdateProfile,
};

enum class RequestOutcome : std::uint8_t {
  // A majority of directory replicas stored the change, or answered the read.
  kSaved,
  // The change never takes effect.
  kRefused,
  // The change may still take effect. The client keeps retrying and reports the same request
  // again once the outcome is known.
  kUnknown,
  // The membership is over, and nobody knows whether the change took effect before that. It is
  // final, and has ErrorCode::kUnconfirmed.
  kUnconfirmed,
};

struct RequestResult {
  RequestId request_id = 0;
  RequestKind kind = RequestKind::kJoin;
  RequestOutcome outcome = RequestOutcome::kUnknown;
  ErrorCode error = ErrorCode::kOk;
  std::string message;
  // With kSaved: the call instance, the roster version that reflects the request, and the
  // member identifier of this client. Both identifiers are 0 for a join that a leave has cancelled
  // before its first roster.
  std::uint64_t call_id = 0;
  std::uint64_t roster_version = 0;
  std::uint32_t member_id = 0;
};

// The senders that a member receives, as in source-specific multicast. The default is everyone.
struct SourceFilter {
  enum class Mode : std::uint8_t { kExclude, kInclude };
  Mode mode = Mode::kExclude;
  std::vector<std::string> identities;

  bool operator==(const SourceFilter&) const = default;
};

struct MemberInfo {
  // Identifies one incarnation: a rejoin gets a new value and new sequence spaces.
  std::uint32_t member_id = 0;
  std::string identity;
  SourceFilter source_filter;
  Grants grants = {};
  Profile profile = {};
  // What the backend has muted. Nobody receives these tracks, whatever the member sends.
  SourceMask muted_sources = 0;

  bool operator==(const MemberInfo&) const = default;
};

struct RosterInfo {
  // Identifies the call instance. A call name that is reused gets a new value.
  std::uint64_t call_id = 0;
  std::uint64_t version = 0;
  // Includes the local member, and no other hidden one.
  std::vector<MemberInfo> members;
  // UTF-8 text that the backend has set for the call.
  std::string metadata = {};
};

enum class MembershipState : std::uint8_t { kIdle, kJoining, kJoined, kLeaving };

enum class RemovalReason : std::uint8_t {
  // The backend removed the member or ended the call, or the member expired.
  kRemoved,
  // Another client joined with the same identity.
  kReplaced,
  // The client has stopped after DiagnosticKind::kClientFailure. Destroy it and create another.
  kFailed,
};

// Tracks and media

enum class TrackKind : std::uint8_t { kAudio, kVideo };

// Every track has a source, so no label escapes a mute of all sources of its kind.
constexpr TrackSource classify_source(TrackKind kind, std::string_view label) {
  const bool is_screen = label.starts_with("screen");
  if (kind == TrackKind::kVideo) return is_screen ? TrackSource::kScreen : TrackSource::kCamera;
  return is_screen ? TrackSource::kScreenAudio : TrackSource::kMicrophone;
}

struct TrackConfig {
  TrackKind kind = TrackKind::kAudio;
  // Opaque to Listcast, for example "opus" or "vp8".
  std::string codec;
  // For example "camera" or "screen". Only classify_source interprets it.
  std::string label;
  // Video tracks of one sender with the same nonzero group are encodings of one source. Each
  // receiver gets at most one of them.
  std::uint8_t simulcast_group = 0;
  // Position within the simulcast group; 0 is the lowest quality.
  std::uint8_t layer = 0;

  bool operator==(const TrackConfig&) const = default;
};

struct TrackInfo {
  std::uint32_t member_id = 0;
  std::uint8_t track_id = 0;
  TrackConfig config;
  bool is_muted = false;

  bool operator==(const TrackInfo&) const = default;
};

enum class TrackEvent : std::uint8_t { kPublished, kMuteChanged, kUnpublished };

struct PublishResult {
  ErrorCode error = ErrorCode::kOk;
  std::uint8_t track_id = 0;
};

struct PacketFlags {
  // Set on every packet of a frame that decodes without earlier frames. On a track that never
  // sets it, every frame counts as such a frame.
  bool is_keyframe = false;
  // Clear on all but the last packet of a frame. Video is dropped by whole frames.
  bool is_end_of_frame = true;
};

struct SendResult {
  ErrorCode error = ErrorCode::kOk;
  // Counts from 0 per track id and incarnation and never wraps. A packet that is withheld also
  // consumes a sequence number.
  std::uint64_t sequence = 0;
};

// The views are valid only during the callback.
struct PacketView {
  std::uint32_t sender_id = 0;
  std::string_view sender_identity;
  std::uint8_t track_id = 0;
  TrackKind kind = TrackKind::kAudio;
  std::uint64_t sequence = 0;
  PacketFlags flags;
  std::span<const std::uint8_t> payload;
};

enum class GapReason : std::uint8_t {
  // Sent to this receiver, but lost or too late.
  kLost,
  // Not sent to this receiver, or filtered by it: before its join, during a per-sender leave, on
  // another layer, or withheld for lack of bandwidth.
  kSkipped,
  // The sender, a browser, has moved to another gateway, and its sequence numbers jump. The range
  // includes the packets that were lost with the previous gateway, whose number nobody knows.
  kInterrupted,
};

inline constexpr std::uint64_t kUnknownPacketCount = 0;

// The sequence numbers from `first_sequence` up to, but excluding, `next_sequence` are never
// delivered. Per (sender_id, track_id), packets and gaps together
// cover every sequence number from 0 to the last delivered one, once and in order.
struct Gap {
  std::uint32_t sender_id = 0;
  // Valid only during the callback.
  std::string_view sender_identity;
  std::uint8_t track_id = 0;
  std::uint64_t first_sequence = 0;
  // The packets in the range, or kUnknownPacketCount if the sequence numbers jump within it, as
  // they do in every interrupted gap.
  std::uint64_t count = 0;
  GapReason reason = GapReason::kLost;
  std::uint64_t next_sequence = 0;
};

// What a receiver accepts from one sender when it fits video to its downlink.
struct VideoPreference {
  bool is_enabled = true;
  std::uint8_t max_layer = 255;
  // Senders with a higher value get downlink capacity first.
  std::uint8_t priority = 0;

  bool operator==(const VideoPreference&) const = default;
};

// Transport

enum class TransportMode : std::uint8_t {
  // Not joined, or no relay has answered yet.
  kConnecting,
  // One copy goes to a relay, which reaches every member.
  kRelay,
  // A relay is reachable, and some members are reached directly.
  kMixed,
  // No relay is reachable: the client sends directly to other members.
  kDirect,
};

// When a client sends its audio over two paths that share no relay.
enum class AudioDuplication : std::uint8_t {
  // While its relay is in doubt, and for a second after a silence.
  kOnSuspicion,
  // Most relay failures then cause no pause in this client's audio (docs/relay-selection.md). It is
  // not the default because it doubles the audio work of the relays and the receivers. Use it for
  // speakers whom a pause of 100 ms would harm, such as musicians or interpreters.
  kAlways,
};

enum class WithholdReason : std::uint8_t { kUplinkCapacity, kReceiverRequest, kUnreachable };

// A local track that a subscribed receiver does not get, on any layer of its simulcast group.
struct WithheldTrack {
  std::uint32_t receiver_id = 0;
  std::uint8_t track_id = 0;
  WithholdReason reason = WithholdReason::kUplinkCapacity;

  bool operator==(const WithheldTrack&) const = default;
};

struct TransportStatus {
  TransportMode mode = TransportMode::kConnecting;
  std::vector<WithheldTrack> withheld_tracks;

  bool operator==(const TransportStatus&) const = default;
};

// Relay identifiers are those of the cluster file.
struct RelaySelection {
  // Carries this client's media in both directions.
  std::optional<std::uint16_t> primary;
  std::optional<std::uint16_t> backup;
  // In another site than the primary, if the cluster has one.
  std::optional<std::uint16_t> remote;

  bool operator==(const RelaySelection&) const = default;
};

struct DataOptions {
  std::string topic;
  // Identities. If empty, all other members.
  std::vector<std::string> recipients;
  // A sender's reliable messages arrive once and in order. A lossy one arrives at most once.
  bool is_reliable = true;
};

struct DataSendResult {
  ErrorCode error = ErrorCode::kOk;
  // Increases with each message of the client.
  std::uint64_t message_id = 0;
};

struct DataMessage {
  std::uint32_t sender_id = 0;
  std::string sender_identity;
  std::uint64_t message_id = 0;
  std::string topic;
  std::vector<std::uint8_t> payload;
  bool is_reliable = true;
};

// The outcome of a reliable data message.
struct DataResult {
  std::uint64_t message_id = 0;
  // The identities that may lack the message. Empty if all recipients have got it.
  std::vector<std::string> unconfirmed_recipients;
};

enum class DiagnosticKind : std::uint8_t {
  // This host's kernel has dropped received datagrams, usually because net.core.rmem_max is small.
  kReceiveBufferOverflow,
  // This host's kernel has refused to send datagrams.
  kSendFailure,
  // A callback has thrown an exception. The client continues with the next event.
  kCallbackException,
  // The SDK has hit an internal error, such as a failed allocation, and has stopped this client.
  kClientFailure,
  // The client has entered or left a tunnel because of blocked UDP, or finds no gateway for one.
  kTunnel,
  // A directory node has offered a node list that the client cannot accept.
  kNodeList,
};

// A local problem that no method call could report.
struct Diagnostic {
  DiagnosticKind kind = DiagnosticKind::kReceiveBufferOverflow;
  std::string message;
};

struct ClientStatistics {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_payload_bytes = 0;
  // Video that was accepted by send, then withheld from all of its receivers.
  std::uint64_t withheld_packet_count = 0;
  std::uint64_t delivered_packet_count = 0;
  std::uint64_t delivered_payload_bytes = 0;
  std::uint64_t lost_packet_count = 0;
  std::uint64_t skipped_packet_count = 0;
  // Arrived after their sequence number was delivered or reported as a gap.
  std::uint64_t late_or_duplicate_packet_count = 0;
  // From a sender that is not in the roster or that the source filter excludes.
  std::uint64_t filtered_packet_count = 0;
  std::uint64_t malformed_record_count = 0;
  // Forwarded for members that reach no relay.
  std::uint64_t forwarded_packet_count = 0;
  std::uint64_t failover_count = 0;
  // In bits per second with IP and UDP headers; absent while no limit has been observed.
  std::optional<std::uint64_t> uplink_estimate_bps;
  std::optional<std::uint64_t> downlink_estimate_bps;
  // To the primary relay.
  std::chrono::microseconds round_trip_time{0};
  TransportMode mode = TransportMode::kConnecting;
  RelaySelection relays;
  // Whether the client sends through a gateway over TLS, because UDP is blocked.
  bool is_tunneled = false;
  // The `revision` of the cluster file that the client's nodes come from.
  std::uint32_t cluster_revision = 0;
};

}  // namespace listcast
