// The records of a session between two members (docs/client-protocol.md).
#pragma once

#include "base/ids.h"

namespace listcast::client {

// Encoded like wire::kDownlinkMediaRecord. The session, not the sender field, names the sender.
inline constexpr uint8_t kDirectMediaRecord = 11;
// Encoded like wire::kUplinkMediaRecord. Asks the peer to forward video to the listed members.
inline constexpr uint8_t kForwardingRequestRecord = 12;

// A forwarding member sends the origin's track t as this plus t, and prefixes the payload with the
// origin's member id.
inline constexpr uint8_t kFirstForwardedTrackId = 128;
inline constexpr TrackId kControlTrack{255};

}  // namespace listcast::client
