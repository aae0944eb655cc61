#include "rtp/codec.h"

#include "rtp/h264.h"

namespace listcast::rtp {
namespace {

// Reads the whole payload descriptor, and returns its first byte.
uint8_t read_vp8_descriptor(ByteReader& reader) {
  const auto descriptor = reader.read<uint8_t>();
  if (descriptor & 0x80) {  // X
    const auto extension = reader.read<uint8_t>();
    const bool has_long_picture_id = (extension & 0x80) && (reader.read<uint8_t>() & 0x80);  // I, M
    if (has_long_picture_id) reader.read<uint8_t>();
    if (extension & 0x40) reader.read<uint8_t>();  // L
    if (extension & 0x30) reader.read<uint8_t>();  // T or K
  }
  return descriptor;
}

// Divides `data` evenly among payloads that start with `header`. Only the first keeps `start_bit`
// of the byte at `flags_index`, and only the last keeps `end_bit`.
void append_fragments(ByteView header, ByteView data, size_t max_size, size_t flags_index,
                      uint8_t start_bit, uint8_t end_bit, std::vector<Bytes>& payloads) {
  const size_t max_data_size = max_size - header.size();
  const size_t count = (data.size() + max_data_size - 1) / max_data_size;
  ByteReader reader(data);
  for (size_t index = 0; index < count; ++index) {
    const ByteView part = reader.read_bytes(reader.get_remaining_size() / (count - index));
    Bytes& payload = payloads.emplace_back(header.size() + part.size());
    ByteWriter writer(payload);
    writer.write_bytes(header);
    writer.write_bytes(part);
    if (index > 0) payload[flags_index] &= ~start_bit;
    if (index + 1 < count) payload[flags_index] &= ~end_bit;
  }
}

}  // namespace

size_t get_vp8_descriptor_size(ByteView payload) {
  ByteReader reader(payload);
  read_vp8_descriptor(reader);
  return reader.is_valid() ? payload.size() - reader.get_remaining_size() : 0;
}

ByteView skip_vp8_descriptor(ByteView payload) {
  ByteReader reader(payload);
  read_vp8_descriptor(reader);
  return reader.is_valid() ? reader.read_remainder() : ByteView();
}

TemporalLayer read_vp8_temporal_layer(ByteView payload) {
  const size_t size = get_vp8_descriptor_size(payload);
  if (size < 3 || (payload[1] & 0x20) == 0) return {};                                     // T
  return {static_cast<uint8_t>(payload[size - 1] >> 6), (payload[size - 1] & 0x20) != 0};  // TID, Y
}

FrameType classify_vp8_payload(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t descriptor = read_vp8_descriptor(reader);
  const bool starts_frame = (descriptor & 0x17) == 0x10;  // S is 1 and PID is 0
  const bool is_predicted = reader.read<uint8_t>() & 0x01;
  // A frame without its first packet does not decode, so it is no keyframe.
  return reader.is_valid() && starts_frame && !is_predicted ? FrameType::kKeyframe
                                                            : FrameType::kDeltaFrame;
}

uint64_t read_vp8_pixel_count(ByteView payload) {
  constexpr std::array<uint8_t, 3> kStartCode = {0x9d, 0x01, 0x2a};
  constexpr uint16_t kSizeMask = 0x3fff;
  if (classify_vp8_payload(payload) != FrameType::kKeyframe) return 0;
  ByteReader reader(payload);
  read_vp8_descriptor(reader);
  reader.read_bytes(3);  // The frame tag (RFC 6386, section 9.1)
  if (!std::ranges::equal(reader.read_bytes(kStartCode.size()), kStartCode)) return 0;
  const uint64_t width = reader.read<uint16_t>() & kSizeMask;
  return width * (reader.read<uint16_t>() & kSizeMask);
}

std::vector<Bytes> split_vp8_payload(ByteView payload, size_t max_size) {
  constexpr uint8_t kStartBit = 0x10;
  ByteReader reader(payload);
  read_vp8_descriptor(reader);
  const ByteView data = reader.read_remainder();
  std::vector<Bytes> payloads;
  append_fragments(payload.first(payload.size() - data.size()), data, max_size, 0, kStartBit, 0,
                   payloads);
  return payloads;
}

std::vector<Bytes> split_h264_payload(ByteView payload, size_t max_size) {
  constexpr uint8_t kStartBit = 0x80;
  constexpr uint8_t kEndBit = 0x40;
  std::vector<Bytes> payloads;
  for_each_nal_unit(payload, [&](uint8_t type, ByteView unit) {
    if (unit.empty()) {
      append_fragments(payload.first(2), payload.subspan(2), max_size, 1, kStartBit, kEndBit,
                       payloads);
    } else if (unit.size() <= max_size) {
      payloads.emplace_back(unit.begin(), unit.end());
    } else if (type < kNalAggregation) {
      const std::array header = {static_cast<uint8_t>((unit[0] & ~kNalTypeMask) | kNalFragment),
                                 static_cast<uint8_t>(kStartBit | kEndBit | type)};
      append_fragments(header, unit.subspan(1), max_size, 1, kStartBit, kEndBit, payloads);
    }
  });
  return payloads;
}

FrameType classify_h264_payload(ByteView payload) {
  FrameType frame_type = FrameType::kUndetermined;
  for_each_nal_unit(payload, [&](uint8_t type, ByteView /*unit*/) {
    if (frame_type != FrameType::kUndetermined) return;
    // A sequence parameter set also starts the recovery points of an intra-refresh stream.
    if (type == kNalIdrSlice || type == kNalSequenceParameterSet) frame_type = FrameType::kKeyframe;
    if (type >= kNalNonIdrSlice && type < kNalIdrSlice) frame_type = FrameType::kDeltaFrame;
  });
  return frame_type;
}

}  // namespace listcast::rtp
