// The RTP payload format of H.264 (RFC 6184), in packetization modes 0 and 1.
#pragma once

#include <optional>

#include "rtp/byte_order.h"

namespace listcast::rtp {

inline constexpr uint8_t kNalNonIdrSlice = 1;
inline constexpr uint8_t kNalIdrSlice = 5;
inline constexpr uint8_t kNalSequenceParameterSet = 7;
inline constexpr uint8_t kNalPictureParameterSet = 8;
inline constexpr uint8_t kNalAggregation = 24;  // STAP-A
inline constexpr uint8_t kNalFragment = 28;     // FU-A
inline constexpr uint8_t kNalTypeMask = 0x1f;

// Calls `handle_unit(type, unit)` for each NAL unit of `payload`. `unit` is empty for a fragment.
template <typename Handler>
void for_each_nal_unit(ByteView payload, Handler&& handle_unit) {
  ByteReader reader(payload);
  const uint8_t type = reader.read<uint8_t>() & kNalTypeMask;
  if (type == kNalFragment) return handle_unit(reader.read<uint8_t>() & kNalTypeMask, ByteView{});
  if (type != kNalAggregation) return handle_unit(type, payload);
  for (ByteView unit; !(unit = reader.read_bytes(read_big_endian_16(reader))).empty();) {
    handle_unit(unit[0] & kNalTypeMask, unit);
  }
}

// Keeps the parameter sets of a stream, so that every IDR frame can carry them.
class ParameterSetCache {
 public:
  // Returns whether `payload` starts an IDR picture whose frame has had no sequence parameter set.
  bool add_payload(uint32_t timestamp, ByteView payload);
  // The NAL units in the order of their last arrival, so a decoder ends with the current ones.
  const std::vector<Bytes>& get_parameter_sets() const { return parameter_sets_; }

 private:
  std::vector<Bytes> parameter_sets_;
  // The last frame that had a sequence parameter set or was given one.
  std::optional<uint32_t> complete_frame_timestamp_;
};

}  // namespace listcast::rtp
