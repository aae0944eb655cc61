#pragma once

#include <array>

#include "webrtc/sdp.h"

namespace listcast::webrtc {

// Maps the simulcast streams of a section, in the order of their RIDs, to layers of ascending
// picture size. An offer does not state the sizes, so each stream's first keyframe corrects the
// map.
class LayerOrder {
 public:
  // `pixel_count` is that of a keyframe of the stream, and is not 0.
  void add_keyframe(size_t stream_index, uint64_t pixel_count);
  size_t get_layer(size_t stream_index) const { return layers_.at(stream_index); }
  size_t get_stream_index(size_t layer) const {
    return std::ranges::find(layers_, layer) - layers_.begin();
  }

 private:
  // Both are indexed by stream. A count is 0 before the first keyframe.
  std::array<uint64_t, kMaxLayerCount> pixel_counts_{};
  std::array<uint8_t, kMaxLayerCount> layers_{0, 1, 2};
};

}  // namespace listcast::webrtc
