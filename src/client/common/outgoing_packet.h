#pragma once

#include "client/common/peer.h"
#include "client/common/repair_message.h"

namespace listcast::client {

// A media record before its receivers are assigned to paths.
struct OutgoingPacket {
  wire::MediaClass media_class = wire::MediaClass::kAudio;
  bool is_probe = false;
  TrackId track{};
  PeerMask receivers = 0;
  Payload payload;
  uint64_t sequence = 0;
  PacketFlags flags;
  // It has been sent before, or asks for such a packet, so each copy counts against the budget for
  // extra traffic.
  bool is_resent = false;
  // See ClientCore::send.
  Duration held_time{};
};

inline OutgoingPacket make_repair_packet(const Peer& peer, const RepairMessage& message) {
  return {wire::MediaClass::kControl, false, kRepairTrack, to_bit(peer.slot),
          Payload(encode_repair_message(message))};
}

}  // namespace listcast::client
