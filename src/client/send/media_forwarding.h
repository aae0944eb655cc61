// The forwarding of video for a member that reaches no relay (docs/client-protocol.md).
#pragma once

#include "client/common/outgoing_packet.h"
#include "client/paths/direct_records.h"

namespace listcast::client {

// Returns the packet that takes `request` to the peers that it lists, or nothing if there are none
// or the request is invalid or was not offered.
inline std::optional<OutgoingPacket> make_forwarded_packet(const PeerTable& peers,
                                                           const Peer& origin,
                                                           const wire::MediaRecord& request) {
  const wire::MediaHeader& header = request.header;
  const PeerMask receivers = peers.find_slots(header.receivers);
  if (receivers == 0 || origin.forwarding_offer_kbps == 0 ||
      to_integer(header.track) >= kMaxTracksPerMember ||
      request.payload.size() + sizeof(MemberId) > wire::kMaxMediaPayloadSize) {
    return std::nullopt;
  }
  const auto prefix = std::bit_cast<std::array<uint8_t, sizeof(MemberId)>>(origin.member.id);
  return OutgoingPacket{wire::MediaClass::kVideo,
                        false,
                        static_cast<TrackId>(kFirstForwardedTrackId + to_integer(header.track)),
                        receivers,
                        Payload(prefix, request.payload),
                        header.sequence,
                        {header.is_keyframe, header.is_end_of_frame}};
}

}  // namespace listcast::client
