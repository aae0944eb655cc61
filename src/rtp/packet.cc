#include "rtp/packet.h"

#include "rtp/byte_order.h"
#include "rtp/rtcp.h"

namespace listcast::rtp {
namespace {

constexpr uint8_t kMarkerBit = 0x80;

}  // namespace

std::optional<Packet> parse_packet(ByteView datagram, std::optional<uint32_t> expected_ssrc) {
  ByteReader reader(datagram);
  const auto flags = reader.read<uint8_t>();
  const auto type = reader.read<uint8_t>();
  Packet packet{.has_marker = (type & kMarkerBit) != 0,
                .payload_type = static_cast<uint8_t>(type & ~kMarkerBit),
                .sequence = read_big_endian_16(reader),
                .timestamp = read_big_endian_32(reader),
                .ssrc = read_big_endian_32(reader),
                .sources = reader.read_bytes(4 * (flags & kSourceCountMask))};
  if (flags & kExtensionBit) {
    ByteReader header = reader;
    packet.extension = reader.read_bytes(4 + 4 * (read_big_endian_32(header) & 0xffff));
  }
  packet.payload = reader.read_remainder();
  if (!reader.is_valid() || (flags & kVersionMask) != kVersion2) return std::nullopt;
  if (is_rtcp(datagram) && packet.ssrc != expected_ssrc && parse_rtcp(datagram))
    return std::nullopt;
  if (flags & kPaddingBit) {
    if (packet.payload.empty() || packet.payload.back() > packet.payload.size()) {
      return std::nullopt;
    }
    packet.payload = packet.payload.first(packet.payload.size() - packet.payload.back());
  }
  return packet;
}

size_t get_header_size(const Packet& packet) {
  return kFixedHeaderSize + packet.sources.size() + packet.extension.size();
}

void write_header(const Packet& packet, ByteWriter& writer) {
  writer.write<uint8_t>(kVersion2 | (packet.extension.empty() ? 0 : kExtensionBit) |
                        packet.sources.size() / 4);
  writer.write<uint8_t>((packet.has_marker ? kMarkerBit : 0) | packet.payload_type);
  writer.write(htobe16(packet.sequence));
  writer.write(htobe32(packet.timestamp));
  writer.write(htobe32(packet.ssrc));
  writer.write_bytes(packet.sources);
  writer.write_bytes(packet.extension);
}

Bytes encode_packet(const Packet& packet) {
  Bytes datagram(get_header_size(packet) + packet.payload.size());
  ByteWriter writer(datagram);
  write_header(packet, writer);
  writer.write_bytes(packet.payload);
  return datagram;
}

}  // namespace listcast::rtp
