// How media records use the link layer, on client and peer sessions alike.
#pragma once

#include "link/session.h"
#include "wire/records.h"

namespace listcast::relay {

// A relay neither forwards nor repairs a record for longer. Receivers have stopped waiting for it.
inline constexpr Duration kRecordLifetime = 500ms;

inline link::SendOptions make_send_options(wire::MediaClass media_class, bool is_drop_notice,
                                           TimePoint arrival_time, TimePoint deadline) {
  return {.is_priority = media_class != wire::MediaClass::kVideo || is_drop_notice,
          .is_media = media_class != wire::MediaClass::kControl,
          .probes_peer = true,
          .deadline = deadline,
          .reliability = link::Reliability::kRetransmit,
          .expiry_time = arrival_time + kRecordLifetime};
}

// Tells the peer of `session` that `record` will not arrive, if that is a packet of a track.
void send_drop_notice(TimePoint now, link::Session& session, uint8_t type, ByteView record);

}  // namespace listcast::relay
