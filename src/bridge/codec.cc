#include "bridge/codec.h"

#include "bridge/rtp.h"

namespace listcast::bridge {
namespace {

constexpr uint8_t kNalTypeMask = 0x1f;
constexpr uint8_t kNalNonIdrSlice = 1;
constexpr uint8_t kNalIdrSlice = 5;
constexpr uint8_t kNalSequenceParameterSet = 7;
constexpr uint8_t kNalAggregation = 24;  // STAP-A
constexpr uint8_t kNalFragment = 28;     // FU-A

FrameType classify_nal_unit(uint8_t header) {
  const uint8_t type = header & kNalTypeMask;
  // A sequence parameter set also starts the recovery points of an intra-refresh stream.
  if (type == kNalIdrSlice || type == kNalSequenceParameterSet) return FrameType::kKeyframe;
  if (type >= kNalNonIdrSlice && type < kNalIdrSlice) return FrameType::kDeltaFrame;
  return FrameType::kUndetermined;
}

}  // namespace

FrameType classify_vp8_payload(ByteView payload) {
  ByteReader reader(payload);
  const auto descriptor = reader.read<uint8_t>();
  if (descriptor & 0x80) {  // X
    const auto extension = reader.read<uint8_t>();
    const bool has_long_picture_id = (extension & 0x80) && (reader.read<uint8_t>() & 0x80);  // I, M
    if (has_long_picture_id) reader.read<uint8_t>();
    if (extension & 0x40) reader.read<uint8_t>();  // L
    if (extension & 0x30) reader.read<uint8_t>();  // T or K
  }
  const bool starts_frame = (descriptor & 0x17) == 0x10;  // S is 1 and PID is 0
  const bool is_predicted = reader.read<uint8_t>() & 0x01;
  // A frame without its first packet does not decode, so it is no keyframe.
  return reader.is_valid() && starts_frame && !is_predicted ? FrameType::kKeyframe
                                                            : FrameType::kDeltaFrame;
}

FrameType classify_h264_payload(ByteView payload) {
  ByteReader reader(payload);
  const auto header = reader.read<uint8_t>();
  if ((header & kNalTypeMask) == kNalFragment) return classify_nal_unit(reader.read<uint8_t>());
  if ((header & kNalTypeMask) != kNalAggregation) return classify_nal_unit(header);
  while (reader.get_remaining_size() > 0) {
    const ByteView unit = reader.read_bytes(read_big_endian_16(reader));
    if (unit.empty()) break;
    const FrameType type = classify_nal_unit(unit[0]);
    if (type != FrameType::kUndetermined) return type;
  }
  return FrameType::kUndetermined;
}

}  // namespace listcast::bridge
