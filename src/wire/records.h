// The records that clients and relays exchange on the media channel (docs/protocol.md).
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/socket_address.h"
#include "base/time.h"

namespace listcast::wire {

// Link record types of the media channel. Sessions between two clients have their own.
inline constexpr uint8_t kUplinkMediaRecord = 4;         // Client to relay
inline constexpr uint8_t kTransitMediaRecord = 5;        // Relay to relay
inline constexpr uint8_t kDownlinkMediaRecord = 6;       // Relay to client
inline constexpr uint8_t kAttachmentStatusRecord = 7;    // Relay to client
inline constexpr uint8_t kDownlinkControlRecord = 8;     // Client to relay
inline constexpr uint8_t kRouteAdvertisementRecord = 9;  // Relay to relay
inline constexpr uint8_t kDeniedSendersRecord = 10;      // Client to relay
inline constexpr uint8_t kTicketRenewalRecord = 15;      // Client to relay
inline constexpr uint8_t kPlacementRecord = 16;          // Relay to relay
inline constexpr uint8_t kAssignmentRecord = 17;         // Client to relay
inline constexpr uint8_t kGatewayCredentialRecord = 18;  // Gateway to relay
inline constexpr uint8_t kLossReportRecord = 19;         // Client to relay
inline constexpr uint8_t kDirectoryNoticeRecord = 26;    // Relay to client
// Only on a shared session, which has neither uplink nor downlink media records.
inline constexpr uint8_t kSharedMediaRecord = 20;  // Both directions
inline constexpr uint8_t kMemberListRecord = 21;   // Gateway to relay
// Gateway to relay: shared media with a held time. See AttachmentStatus::accepts_held_media.
inline constexpr uint8_t kHeldMediaRecord = 27;

constexpr bool is_shared_media(uint8_t record_type) {
  return record_type == kSharedMediaRecord || record_type == kHeldMediaRecord;
}

inline constexpr size_t kMaxReceiverCount = kMaxCallSize - 1;
// The opaque payload: 2,048 bytes of application data and the SDK's end-to-end header.
inline constexpr size_t kMaxMediaPayloadSize = 2048 + 128;
inline constexpr size_t kMaxMediaHeaderSize = 28 + 8 * kMaxReceiverCount;
// Adding a count to a sequence number cannot overflow.
inline constexpr uint64_t kMaxSequence = (uint64_t{1} << 62) - 1;
inline constexpr uint8_t kMaxWeight = 20;
// Audio and control from this weight on have no priority in a relay: 4,096 copies per second.
inline constexpr uint8_t kHeavyWeight = 13;
inline constexpr size_t kMaxDeniedSenderCount = 256;
// A member that leaves stays attached for a moment, beside its successor.
inline constexpr size_t kMaxSharedMemberCount = 2 * kMaxCallSize;

// Control and audio overtake video in every queue, and video is shed first.
enum class MediaClass : uint8_t { kControl, kAudio, kVideo };

// One entry of the Xcast list. It has no default values, so that an empty list costs nothing.
struct Receiver {
  MemberId member;
  RelayId primary;
  // Used once if `primary` cannot deliver. May be kNoRelay.
  RelayId backup;

  friend bool operator==(const Receiver&, const Receiver&) = default;
};

// Up to kMaxReceiverCount entries.
class ReceiverList {
 public:
  void push_back(const Receiver& receiver) { entries_[size_++] = receiver; }
  void clear() { size_ = 0; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const Receiver* begin() const { return entries_.data(); }
  const Receiver* end() const { return entries_.data() + size_; }

 private:
  std::array<Receiver, kMaxReceiverCount> entries_;
  uint8_t size_ = 0;
};

// The union of the media headers. Each record type carries only the fields marked for it.
struct MediaHeader {
  MediaClass media_class = MediaClass::kControl;
  // A telemetry probe: it follows its track's path, and the egress relay consumes it.
  bool is_probe = false;
  TrackId track{};
  MemberId sender{};       // All but uplink
  CallId call{};           // Transit
  uint8_t hop_limit = 0;   // Transit: relay-to-relay hops left
  Duration held_time{};    // Transit, held: how long earlier nodes may have held the packet
  ReceiverList receivers;  // All but downlink: at least one, and no member twice
  uint64_t sequence = 0;   // In the track, at most kMaxSequence
  bool is_keyframe = false;
  bool is_end_of_frame = false;
  // A drop notice covers [sequence, sequence + dropped_count). At least 1.
  uint8_t dropped_count = 1;
  // Transit: the bit width of the copies per second that the sender requests in this class, at most
  // kMaxWeight. An overloaded relay sheds the largest weights first.
  uint8_t weight = 0;
  // The sender or a relay has sent the packet before, perhaps with success.
  bool is_resent = false;

  bool is_sheddable() const { return media_class == MediaClass::kVideo || weight >= kHeavyWeight; }
  // Higher ranks are shed first. A hash of the sender orders the streams of one weight.
  uint32_t get_rank() const {
    constexpr int kHashBits = 6;
    const uint64_t hash = (to_integer(call) + to_integer(sender)) * 0x9e3779b97f4a7c15ULL;
    return static_cast<uint32_t>(weight << kHashBits | hash >> (64 - kHashBits));
  }
};

struct MediaRecord {
  MediaHeader header;
  ByteView payload;

  // The packets that the header names were dropped on purpose, so nobody should wait for them. A
  // notice keeps its track's class, and is forwarded with the priority of audio.
  bool is_drop_notice() const { return payload.empty() && !header.is_probe; }
};

using MediaHeaderBuffer = std::array<uint8_t, kMaxMediaHeaderSize>;

// A media record is its header followed by the payload. `record_type` is one of the media record
// types. Returns the used part of `buffer`.
ByteView encode_media_header(uint8_t record_type, const MediaHeader& header,
                             MediaHeaderBuffer& buffer);
// The result's payload points into `record`. Returns nothing for any other record type.
std::optional<MediaRecord> parse_media_record(uint8_t record_type, ByteView record);

// A member of a shared session's list that another session holds, or whose ticket is refused.
struct DisplacedMember {
  MemberId member{};
  // The other session's, or 0. See ListedMember.
  uint32_t epoch = 0;

  friend bool operator==(const DisplacedMember&, const DisplacedMember&) = default;
};

// Sent when a client attaches, and whenever a field other than the load changes.
struct AttachmentStatus {
  // The relay still forwards, but the client should replace this attachment now.
  bool is_draining = false;
  // The relay has lost the rest of the overlay, and can reach only its own clients or site.
  bool is_isolated = false;
  // The client's address as the relay sees it.
  SocketAddress reflexive_address;
  // The relay has just started, so its isolation may only mean that its links are not up yet.
  bool is_starting = false;
  // The larger of the relay's CPU and interface utilization, 0 to 100.
  uint8_t load_percent = 0;
  // A less loaded relay that has accepted this call. A client whose primary sends this makes
  // `move_to` its primary, as in a drain, and does not return while that relay works.
  RelayId move_to = kNoRelay;
  // The relay is nearly full. Its clients leave it to the relay to move their calls, and no others
  // come. Unlike load_percent, a change causes a new status.
  bool is_busy = false;
  // The relay takes kLossReportRecord. False without telemetry, and in release 0.5.0.
  bool accepts_loss_reports = false;
  // Only on a shared session. The next MemberList claims them again.
  std::vector<DisplacedMember> displaced_members;
  // The relay takes kHeldMediaRecord. False up to release 0.6.0.
  bool accepts_held_media = false;

  friend bool operator==(const AttachmentStatus&, const AttachmentStatus&) = default;
};

// Two round trips of 340 ms and some retries bring up the links of a relay that has started.
inline constexpr Duration kRelayStartDuration = std::chrono::milliseconds(1500);

Bytes encode_attachment_status(const AttachmentStatus& status);
std::optional<AttachmentStatus> parse_attachment_status(ByteView record);

// A client's instructions for its own downlink. They last until replaced or until it re-attaches.
struct DownlinkControl {
  // The relay paces video to keep the attachment below this rate. 0 turns pacing off.
  uint32_t pacing_rate_kbps = 0;
  // Unless 0, the relay starts a capacity probe: it sends at this rate, with padding, for the
  // duration. The probe replaces a running one.
  uint32_t probe_rate_kbps = 0;
  uint16_t probe_duration_ms = 0;
};

Bytes encode_downlink_control(const DownlinkControl& control);
std::optional<DownlinkControl> parse_downlink_control(ByteView record);

// The senders from which the relay delivers nothing to this attachment. Each record replaces the
// previous one, and a new handshake starts with an empty list.
struct DeniedSenders {
  std::vector<MemberId> members;  // At most kMaxDeniedSenderCount
};

Bytes encode_denied_senders(const DeniedSenders& denied);
std::optional<DeniedSenders> parse_denied_senders(ByteView record);

// A newer ticket of the same member, which extends a running attachment without a handshake.
struct TicketRenewal {
  Bytes credential;
  Key secret{};
};

Bytes encode_ticket_renewal(const TicketRenewal& renewal);
std::optional<TicketRenewal> parse_ticket_renewal(ByteView record);

struct ListedMember {
  MemberId member{};
  // Increases with each resumption. A relay keeps the attachment with the higher epoch.
  uint32_t epoch = 0;
  TicketRenewal ticket;
};

// A shared session may also list a member's alias, with the member's ticket. It then gets what is
// sent to the alias, and may send as the member while a later epoch holds that.
inline constexpr uint32_t kAliasBit = 1U << 31;
constexpr MemberId get_alias(MemberId member) {
  return MemberId{to_integer(member) | kAliasBit};
}
constexpr MemberId resolve_alias(MemberId member) {
  return MemberId{to_integer(member) & ~kAliasBit};
}

// All members of a shared session, at most kMaxSharedMemberCount, and none twice. Each record
// replaces the previous one, and a new handshake starts with an empty list.
using MemberList = std::vector<ListedMember>;

Bytes encode_member_list(const MemberList& members);
std::optional<MemberList> parse_member_list(ByteView record);

// A moved call is not moved again for this long, unless its relay is failing.
inline constexpr Duration kPinDuration = std::chrono::seconds(60);

// What a member tells the relay to which its call was moved. The relay keeps it with the
// attachment.
struct Assignment {
  // The call's relay in the member's own site. kNoRelay unless the move has left that site.
  RelayId home_relay = kNoRelay;
  // What remains of kPinDuration.
  uint16_t pin_duration_ms = 0;
};

Bytes encode_assignment(const Assignment& assignment);
std::optional<Assignment> parse_assignment(ByteView record);

enum class PlacementKind : uint8_t { kLoadReport, kOffer, kAcceptance, kRefusal };

// A relay's load, alone or with the offer of a call or the answer to one. Loads are fractions of
// the relay's capacity, from 0 to 1.
struct Placement {
  PlacementKind kind = PlacementKind::kLoadReport;
  double relay_load = 0;
  CallId call{};
  double call_load = 0;
  // In an offer: the sender is about to shed video, so the receiver should use all its capacity.
  // Release 0.5.0 ignores it.
  bool is_urgent = false;
};

Bytes encode_placement(const Placement& placement);
std::optional<Placement> parse_placement(ByteView record);

// The sender's own direct links that work in both directions.
struct RouteAdvertisement {
  // Increases with every change, so that a reordered advertisement is ignored.
  uint32_t version = 0;
  std::vector<RelayId> neighbors;
  // Links that have just failed while they carried media. Others should test their own to these.
  std::vector<RelayId> suspects;
  // The longest keepalive interval that the sender accepts on this link.
  uint16_t idle_interval_ms = 1000;
  bool is_draining = false;
  // Those of `neighbors` whose links are detours only for a link that has failed.
  std::vector<RelayId> congested_neighbors;
};

Bytes encode_route_advertisement(const RouteAdvertisement& advertisement);
std::optional<RouteAdvertisement> parse_route_advertisement(ByteView record);

}  // namespace listcast::wire
