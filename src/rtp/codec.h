#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/bytes.h"
#include "listcast/types.h"
#include "rtp/h264_syntax.h"

namespace listcast::rtp {

// What one RTP payload says about its frame.
enum class FrameType : uint8_t { kUndetermined, kKeyframe, kDeltaFrame };

// RFC 7741, sections 4.2 and 4.3.
FrameType classify_vp8_payload(ByteView payload);
// Returns 0 for a malformed payload.
size_t get_vp8_descriptor_size(ByteView payload);
// Returns what follows the payload descriptor, which is empty for a malformed one.
ByteView skip_vp8_descriptor(ByteView payload);
// Returns 0 unless `payload` starts a keyframe.
uint64_t read_vp8_pixel_count(ByteView payload);
struct TemporalLayer {
  uint8_t index = 0;
  // The frame refers only to the lowest layer.
  bool is_switching_point = false;
};
TemporalLayer read_vp8_temporal_layer(ByteView payload);
// RFC 6184, packetization modes 0 and 1.
FrameType classify_h264_payload(ByteView payload);

// Both return the payloads of consecutive packets that replace `payload`, which exceeds `max_size`,
// or none if it is malformed.
std::vector<Bytes> split_vp8_payload(ByteView payload, size_t max_size);
std::vector<Bytes> split_h264_payload(ByteView payload, size_t max_size);

struct Codec {
  // The value of TrackConfig::codec.
  std::string_view name;
  TrackKind kind;
  // Written into outgoing packets, so that an SDP file holds for whatever the sender uses.
  uint8_t payload_type;
  uint32_t clock_rate;
  std::string_view rtp_map;
  std::string_view format_parameters;
  // These are null for audio, where every packet is a frame.
  FrameType (*classify_payload)(ByteView payload) = nullptr;
  std::vector<Bytes> (*split_payload)(ByteView payload, size_t max_size) = nullptr;
  uint64_t (*read_pixel_count)(ByteView payload) = nullptr;
  bool has_parameter_sets = false;
};

inline constexpr std::array kCodecs = {
    Codec{"opus", TrackKind::kAudio, 111, 48000, "opus/48000/2", ""},
    Codec{"vp8", TrackKind::kVideo, 96, 90000, "VP8/90000", "", classify_vp8_payload,
          split_vp8_payload, read_vp8_pixel_count},
    Codec{"h264", TrackKind::kVideo, 97, 90000, "H264/90000", "packetization-mode=1",
          classify_h264_payload, split_h264_payload, read_h264_pixel_count, true},
};

// Returns null for a codec that is not in kCodecs.
inline const Codec* find_codec(std::string_view name) {
  const auto* codec = std::ranges::find(kCodecs, name, &Codec::name);
  return codec == kCodecs.end() ? nullptr : codec;
}

}  // namespace listcast::rtp
