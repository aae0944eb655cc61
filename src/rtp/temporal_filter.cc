#include "rtp/temporal_filter.h"

#include <utility>

#include "rtp/codec.h"

namespace listcast::rtp {

bool TemporalFilter::filter_packet(const Packet& packet) {
  const auto [layer, is_switching_point] = read_vp8_temporal_layer(packet.payload);
  const uint32_t interval = packet.timestamp - std::exchange(timestamp_, packet.timestamp);
  if (interval == 0) return layer <= max_layer_;
  // One pause does not outweigh the frames after it.
  frame_interval_ = (7 * frame_interval_ + std::min(interval, 3 * kClockRate / kMinFrameRate)) / 8;
  if (classify_vp8_payload(packet.payload) == FrameType::kKeyframe) {
    max_layer_ = kHighestLayer;
    top_layer_ = 0;
  }
  top_layer_ = std::max(top_layer_, layer);
  const bool is_reduced =
      is_enabled_ && top_layer_ > 0 && frame_interval_ <= kClockRate / kMinFrameRate;
  if (layer == max_layer_ + 1 && is_switching_point)
    max_layer_ = layer == top_layer_ ? kHighestLayer : layer;
  if (is_reduced) max_layer_ = std::min<uint8_t>(max_layer_, top_layer_ - 1);
  return layer <= max_layer_;
}

}  // namespace listcast::rtp
