#include "webrtc/layer_activity.h"

#include <utility>

namespace listcast::webrtc {

bool LayerActivity::add_packet(TimePoint now, size_t layer_index, bool ends_frame) {
  bool has_changed = std::exchange(layers_.at(layer_index), {}).is_paused;
  for (size_t index = 0; index < layer_count_ && ends_frame; ++index) {
    Layer& layer = layers_[index];
    if (index == layer_index || layer.is_paused) continue;
    if (!layer.first_missed_time) layer.first_missed_time = now;
    // The layers of one picture arrive in any order, so each other layer can send two frames
    // between those of this one, at any frame rate.
    layer.is_paused = ++layer.missed_frame_count > 2 * (layer_count_ - 1) &&
                      now - *layer.first_missed_time >= kPauseTimeout;
    has_changed |= layer.is_paused;
  }
  return has_changed;
}

}  // namespace listcast::webrtc
