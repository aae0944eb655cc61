#include "bridge/rtp.h"

namespace listcast::bridge {
namespace {

constexpr uint8_t kVersionMask = 0xc0;
constexpr uint8_t kVersion2 = 0x80;
constexpr uint8_t kPaddingBit = 0x20;
constexpr uint8_t kExtensionBit = 0x10;
constexpr uint8_t kSourceCountMask = 0x0f;
constexpr uint8_t kMarkerBit = 0x80;

constexpr uint8_t kFirstRtcpType = 192;
constexpr uint8_t kSenderReportType = 200;
constexpr uint8_t kReceiverReportType = 201;
constexpr uint8_t kGoodbyeType = 203;
constexpr uint8_t kLastRtcpType = 223;
constexpr size_t kMinSenderReportSize = 28;

}  // namespace

std::optional<RtpPacket> parse_rtp_packet(ByteView datagram) {
  ByteReader reader(datagram);
  const auto flags = reader.read<uint8_t>();
  const auto type = reader.read<uint8_t>();
  reader.read<uint16_t>();  // Sequence number
  RtpPacket packet{.has_marker = (type & kMarkerBit) != 0,
                   .timestamp = be32toh(reader.read<uint32_t>()),
                   .ssrc = be32toh(reader.read<uint32_t>())};
  reader.read_bytes(4 * (flags & kSourceCountMask));
  if (flags & kExtensionBit) {
    reader.read<uint16_t>();  // Profile
    reader.read_bytes(4 * read_big_endian_16(reader));
  }
  packet.payload = reader.read_remainder();
  const bool is_rtcp = type >= kFirstRtcpType && type <= kLastRtcpType;
  if (!reader.is_valid() || (flags & kVersionMask) != kVersion2 || is_rtcp) return std::nullopt;
  if (flags & kPaddingBit) {
    if (packet.payload.empty() || packet.payload.back() > packet.payload.size())
      return std::nullopt;
    packet.payload = packet.payload.first(packet.payload.size() - packet.payload.back());
  }
  return packet;
}

void set_payload_type(MutableBytes packet, uint8_t payload_type) {
  packet[1] = (packet[1] & kMarkerBit) | payload_type;
}

std::optional<ByteView> find_sender_report(ByteView datagram) {
  ByteReader reader(datagram);
  const auto flags = reader.read<uint8_t>();
  const auto type = reader.read<uint8_t>();
  const size_t size = 4 * (read_big_endian_16(reader) + 1);
  if ((flags & kVersionMask) != kVersion2 || type != kSenderReportType ||
      size < kMinSenderReportSize || size > datagram.size()) {
    return std::nullopt;
  }
  return datagram.first(size);
}

Bytes encode_goodbye(uint32_t ssrc) {
  Bytes packet(16);
  ByteWriter writer(packet);
  // A compound packet must start with a report.
  writer.write(std::array<uint8_t, 4>{kVersion2, kReceiverReportType, 0, 1});
  writer.write(htobe32(ssrc));
  writer.write(std::array<uint8_t, 4>{kVersion2 | 1, kGoodbyeType, 0, 1});
  writer.write(htobe32(ssrc));
  return packet;
}

}  // namespace listcast::bridge
