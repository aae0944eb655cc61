#pragma once

#include "client/common/event.h"
#include "rtp/source_packet.h"

namespace listcast::gateway {

// Parses a packet once for all of its receivers on one thread, which get it consecutively.
class SourcePacketCache {
 public:
  // The result is valid until the next call.
  const rtp::SourcePacket& get_packet(const client::PacketEvent& event) {
    if (!event.storage) return packet_.emplace(event.packet);
    // `packet_` keeps its storage, so no other packet can have that address.
    if (!packet_ || packet_->get_view().payload.data() != event.packet.payload.data())
      packet_.emplace(event.packet, event.storage);
    return *packet_;
  }

 private:
  std::optional<rtp::SourcePacket> packet_;
};

}  // namespace listcast::gateway
