#include "bench/peer/frame.h"

#include <endian.h>

namespace listcast::bench {
namespace {

constexpr size_t kRtpHeaderSize = 12;
constexpr uint8_t kVp8ExtensionBit = 0x80;
constexpr uint8_t kVp8StartBit = 0x10;
// The extension byte and the picture id, which a gateway removes.
constexpr size_t kVp8ExtensionSize = 3;
constexpr uint32_t kAudioTimestampStep = 960;
constexpr uint32_t kVideoTimestampStep = 3000;

}  // namespace

std::vector<rtp::Packet> Packetizer::packetize_frame(const Frame& frame) {
  const uint32_t frame_index = frame_count_++;
  std::vector<rtp::Packet> packets;
  for (const MutableBytes& packet : frame.packets) {
    const MutableBytes payload = packet.subspan(kRtpHeaderSize);
    // The VP8 payload descriptor with a picture id, and the first byte of the frame header.
    ByteWriter writer(payload);
    writer.write<uint8_t>(kVp8ExtensionBit | (packets.empty() ? kVp8StartBit : 0));
    writer.write<uint8_t>(0x80);
    writer.write(htobe16(0x8000 | frame_index));
    writer.write<uint8_t>(frame.is_keyframe ? 0 : 1);
    packets.push_back(
        {.has_marker = frame.is_video && &packet == &frame.packets.back(),
         .payload_type = get_codec(frame.is_video).payload_type,
         .sequence = ++sequence_,
         .timestamp = frame_index * (frame.is_video ? kVideoTimestampStep : kAudioTimestampStep),
         .ssrc = ssrc_,
         .payload = payload});
  }
  return packets;
}

Bytes restore_packet(ByteView payload) {
  const bool has_extension = (ByteReader(payload).read<uint8_t>() & kVp8ExtensionBit) != 0;
  Bytes packet(kRtpHeaderSize + (has_extension ? 0 : kVp8ExtensionSize));
  packet.insert(packet.end(), payload.begin(), payload.end());
  return packet;
}

}  // namespace listcast::bench
