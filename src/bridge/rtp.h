// The parts of RTP and RTCP (RFC 3550) that the bridge reads and writes.
#pragma once

#include <endian.h>

#include <optional>

#include "base/bytes.h"

namespace listcast::bridge {

struct RtpPacket {
  bool has_marker = false;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
  // Without header extension and padding.
  ByteView payload;
};

inline uint16_t read_big_endian_16(ByteReader& reader) {
  return be16toh(reader.read<uint16_t>());
}

// Returns nothing for a malformed packet and for RTCP, which RFC 5761 tells apart.
std::optional<RtpPacket> parse_rtp_packet(ByteView datagram);

// `packet` has passed parse_rtp_packet.
void set_payload_type(MutableBytes packet, uint8_t payload_type);

// Returns the sender report that starts an RTCP compound packet, or nothing.
std::optional<ByteView> find_sender_report(ByteView datagram);

// Returns an RTCP compound packet that ends the stream `ssrc`.
Bytes encode_goodbye(uint32_t ssrc);

}  // namespace listcast::bridge
