#pragma once

#include "rtp/packet.h"

namespace listcast::rtp {

// Halves the frame rate of a VP8 stream by dropping its highest temporal layer (RFC 7741, section
// 4.2). That saves about 40% of its bytes (journal/layer-demand.md).
class TemporalFilter {
 public:
  // A slower stream keeps all of its frames.
  static constexpr uint32_t kMinFrameRate = 18;

  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // Takes the stream's packets in order. What it admits is decodable.
  bool admit_packet(const Packet& packet) {
    return (!is_enabled_ && max_layer_ == kHighestLayer) || filter_packet(packet);
  }

 private:
  static constexpr uint32_t kClockRate = 90'000;
  static constexpr uint8_t kHighestLayer = 3;

  bool filter_packet(const Packet& packet);

  bool is_enabled_ = false;
  // The frames of higher layers may refer to one that was dropped.
  uint8_t max_layer_ = kHighestLayer;
  // Of the frames since the last keyframe.
  uint8_t top_layer_ = 0;
  // Of the last frame, and the smoothed interval. Both are in clock ticks.
  uint32_t timestamp_ = 0;
  uint32_t frame_interval_ = kClockRate / kMinFrameRate;
};

}  // namespace listcast::rtp
