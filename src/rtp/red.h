// Redundant audio (RED, RFC 2198): a packet that also carries its predecessors' payloads.
#pragma once

#include <absl/container/inlined_vector.h>

#include "rtp/packet.h"

namespace listcast::rtp {

using RedPackets = absl::InlinedVector<Packet, 3>;

// Returns the packets in the RED payload of `packet`, oldest first, or none if it is malformed. RED
// has no sequence numbers, so each is taken to precede the next directly.
RedPackets split_red_packet(const Packet& packet);

class RedEncoder {
 public:
  static constexpr size_t kMaxRedundantCount = 2;

  // Returns the RED payload of `packet` and up to `redundant_count` of the last added packets, or
  // nothing if none of those fits the format and `max_size`.
  Bytes encode_payload(const Packet& packet, size_t redundant_count, size_t max_size) const;
  void add_packet(const Packet& packet);

 private:
  struct Block {
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
    Bytes payload;
  };

  std::vector<Block> blocks_;  // Newest first
};

}  // namespace listcast::rtp
