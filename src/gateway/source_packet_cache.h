#pragma once

#include "rtp/source_packet.h"

namespace listcast::gateway {

// Parses a packet once for all of its receivers on one thread, which get it consecutively.
class SourcePacketCache {
 public:
  // The result is valid until the next call. Without `storage`, it has a copy of the payload.
  const rtp::SourcePacket& get_packet(const PacketView& view, const Payload& storage) {
    if (!storage) return packet_.emplace(view);
    // `packet_` keeps its storage, so no other packet can have that address.
    if (!packet_ || packet_->get_view().payload.data() != view.payload.data())
      packet_.emplace(view, storage);
    return *packet_;
  }

 private:
  std::optional<rtp::SourcePacket> packet_;
};

}  // namespace listcast::gateway
