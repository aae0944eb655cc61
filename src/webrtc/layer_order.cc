#include "webrtc/layer_order.h"

#include <utility>

namespace listcast::webrtc {

void LayerOrder::add_keyframe(size_t stream_index, uint64_t pixel_count) {
  // The streams change their sizes one after the other, so later sizes are not always comparable.
  if (std::exchange(pixel_counts_.at(stream_index), pixel_count) != 0) return;
  for (size_t pass = 1; pass < kMaxLayerCount; ++pass) {
    for (size_t first = 0; first < kMaxLayerCount; ++first) {
      for (size_t second = 0; second < kMaxLayerCount; ++second) {
        if (pixel_counts_[first] != 0 && pixel_counts_[first] < pixel_counts_[second] &&
            layers_[first] > layers_[second]) {
          std::swap(layers_[first], layers_[second]);
        }
      }
    }
  }
}

}  // namespace listcast::webrtc
