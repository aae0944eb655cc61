// RTP data packets (RFC 3550, section 5).
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::rtp {

// Players take a larger step of the sequence number for a restart (RFC 3550, appendix A.1).
inline constexpr int kMaxSequenceStep = 3000;
// A timestamp that differs more than this from the elapsed time belongs to a restarted encoder.
inline constexpr Duration kMaxTimestampError = 5s;

inline constexpr size_t kFixedHeaderSize = 12;
// In the first byte of a packet.
inline constexpr uint8_t kPaddingBit = 0x20;
inline constexpr uint8_t kExtensionBit = 0x10;
inline constexpr uint8_t kSourceCountMask = 0x0f;

struct Packet {
  bool has_marker = false;
  uint8_t payload_type = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
  // The contributing sources, 4 bytes each, and the header extension with its own header.
  ByteView sources;
  ByteView extension;
  // Without padding.
  ByteView payload;
};

// RFC 5761, section 4.
inline bool is_rtcp(ByteView datagram) {
  return datagram.size() >= 2 && datagram[1] >= 192 && datagram[1] < 224;
}

// Whether a marked RTP packet of `payload_type` satisfies is_rtcp (RFC 5761, section 4).
constexpr bool collides_with_rtcp(uint8_t payload_type) {
  return payload_type >= 64 && payload_type < 96;
}

// The result points into `datagram`. Returns nothing for a malformed packet and for RTCP. A marked
// packet of payload type 64 to 95 can also be valid RTCP, and is RTP if it has `expected_ssrc`.
std::optional<Packet> parse_packet(ByteView datagram, std::optional<uint32_t> expected_ssrc = {});

size_t get_header_size(const Packet& packet);
// Writes all but the payload.
void write_header(const Packet& packet, ByteWriter& writer);
Bytes encode_packet(const Packet& packet);

}  // namespace listcast::rtp
