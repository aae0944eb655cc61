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

using Event =
    std::variant<PacketEvent, Gap, RequestResult, RosterInfo, RemovalReason, TrackChange,
                 KeyframeRequest, TargetBitRate, TransportStatus, DataMessage, DataResult>;

// Derives the count from the range, and leaves sender_identity empty.
Gap make_gap(uint32_t sender_id, uint8_t track_id, uint64_t first_sequence, uint64_t next_sequence,
             GapReason reason);

// Calls the method of `listener` that corresponds to `event`.
void dispatch_event(const Event& event, Listener& listener);

}  // namespace listcast::client
