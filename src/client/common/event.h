// What a client reports to its application. Each type corresponds to one method of Listener.
#pragma once

#include <variant>

#include "base/payload.h"
#include "base/time.h"
#include "listcast/listener.h"

namespace listcast::client {

struct PacketEvent {
  PacketView packet;
  // Owns packet.payload, unless that is part of the datagram passed to handle_datagram.
  Payload storage;
};

// Takes packets at their arrival, instead of ClientCore::poll_event. See ClientOptions.
class PacketSink {
 public:
  virtual ~PacketSink() = default;
  // `packet` has no sender_identity, and `storage` holds its payload unless it is empty. Of the
  // core's methods it may call only request_keyframe and const ones. It must not throw.
  virtual void handle_packet(TimePoint now, const PacketView& packet, const Payload& storage) = 0;
};

struct TrackChange {
  TrackEvent event = TrackEvent::kPublished;
  TrackInfo track;
};

struct KeyframeRequest {
  uint8_t track_id = 0;
};

struct TargetBitRate {
  uint64_t bits_per_second = 0;
};

inline constexpr size_t kMaxPeerDataBytes = 2048;

// See ClientCore::take_peer_data. It is no Event, because Listener has no method for it.
struct PeerData {
  uint32_t member_id = 0;
  // Absent if the member has answered that it does not exchange peer data.
  std::optional<std::string> data;
};

// A recipient whose endpoint has sent nothing at all for this long is silent rather than slow. It
// exceeds a browser's move, and the interval of its heartbeats.
inline constexpr Duration kDataSilenceTimeout = 2s;

// A data message, with what a driver needs that passes it on to a browser.
struct ReceivedData : DataMessage {
  // Of a message from the backend. Unlike `message_id`, it is the same in every epoch.
  uint64_t backend_id = 0;
  // See DataOrigin.
  bool is_from_agent = false;
  // Not 0 in the first message after a gap: the highest id that the endpoint may lack. It needs a
  // new result of ClientCore::export_state first, or a successor could confirm a repetition of it.
  uint64_t missing_id = 0;
};

// What a driver that numbers its endpoint's messages knows about one.
struct DataOrigin {
  // Of a reliable message. It increases, and stays the same if the message is repeated after a
  // resumption. With 0, the core numbers the message.
  uint64_t id = 0;
  // Members with a higher id have joined after the first send, and are no recipients.
  uint32_t last_member_id = UINT32_MAX;
  // The recipients of the first send. Those that are no members any more are unconfirmed.
  std::vector<std::string> expected_identities;
  // See auth::TokenClaims. The core sets it.
  bool is_from_agent = false;
};

using Event =
    std::variant<PacketEvent, Gap, RequestResult, RosterInfo, RemovalReason, TrackChange,
                 KeyframeRequest, TargetBitRate, TransportStatus, ReceivedData, DataResult>;

// Derives the count from the range, and leaves sender_identity empty.
Gap make_gap(uint32_t sender_id, uint8_t track_id, uint64_t first_sequence, uint64_t next_sequence,
             GapReason reason);

// Calls the method of `listener` that corresponds to `event`.
void dispatch_event(const Event& event, Listener& listener);

}  // namespace listcast::client
