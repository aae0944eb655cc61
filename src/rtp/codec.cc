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

}  // namespace

ByteView remove_vp8_picture_indexes(MutableBytes payload) {
  ByteReader reader(payload);
  const uint8_t descriptor = read_vp8_descriptor(reader);
  if (!reader.is_valid()) return payload;
  payload = payload.last(reader.get_remaining_size() + 1);
  payload[0] = descriptor & 0x7f;
  return payload;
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
