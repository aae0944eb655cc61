#include "lab/browser/packetizer.h"

namespace listcast::browser {
namespace {

// RFC 7741, sections 4.2 and 4.3.
constexpr uint8_t kVp8ExtensionBit = 0x80;
constexpr uint8_t kVp8StartBit = 0x10;
constexpr uint8_t kVp8PictureIdBit = 0x80;
constexpr uint16_t kVp8LongPictureIdBit = 0x8000;
constexpr uint8_t kVp8InterframeBit = 0x01;
// The extension byte and the picture id.
constexpr size_t kVp8ExtensionSize = 3;

}  // namespace

rtp::Packet Packetizer::packetize_media(TimePoint now, const MediaPacket& media) {
  const rtp::Codec& codec = get_codec(media.is_video);
  if (media.is_start_of_frame) {
    ++picture_id_;
    timestamp_ =
        std::max<int64_t>(timestamp_ + 1, to_seconds(now.time_since_epoch()) * codec.clock_rate);
  }
  payload_.resize(get_payload_header_size(media.is_video) + media.data.size());
  ByteWriter writer(payload_);
  if (media.is_video) {
    writer.write<uint8_t>(kVp8ExtensionBit | (media.is_start_of_frame ? kVp8StartBit : 0));
    writer.write(kVp8PictureIdBit);
    writer.write(htobe16(kVp8LongPictureIdBit | picture_id_));
    writer.write<uint8_t>(media.is_keyframe ? 0 : kVp8InterframeBit);
  }
  writer.write_bytes(media.data);
  return {.has_marker = media.is_video && media.is_end_of_frame,
          .payload_type = codec.payload_type,
          .sequence = ++sequence_,
          .timestamp = static_cast<uint32_t>(timestamp_ + timestamp_offset_),
          .ssrc = ssrc_,
          .payload = payload_};
}

ReceivedPacket depacketize_media(const rtp::Packet& packet, bool is_video) {
  ByteReader reader(packet.payload);
  if (is_video) {
    const bool has_extension = (ByteReader(reader).read<uint8_t>() & kVp8ExtensionBit) != 0;
    reader.read_bytes(get_payload_header_size(is_video) - (has_extension ? 0 : kVp8ExtensionSize));
  }
  return {is_video,
          is_video && rtp::classify_vp8_payload(packet.payload) == rtp::FrameType::kKeyframe,
          packet.ssrc, packet.sequence, reader.read_remainder()};
}

}  // namespace listcast::browser
