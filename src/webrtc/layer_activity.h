#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "webrtc/sdp.h"

namespace listcast::webrtc {

// Finds the simulcast layers that a browser has paused, which it does without notice when its
// uplink or CPU is short. A layer is paused if it stays silent while another sends frames, so a
// still picture or a link outage pauses none.
class LayerActivity {
 public:
  static constexpr Duration kPauseTimeout = 500ms;

  explicit LayerActivity(size_t layer_count) : layer_count_(layer_count) {}

  // Takes each packet with new media. Returns whether a layer has paused or resumed.
  bool add_packet(TimePoint now, size_t layer_index, bool ends_frame);
  bool is_paused(size_t layer_index) const { return layers_.at(layer_index).is_paused; }

 private:
  struct Layer {
    // Both refer to the other layers' frames since this layer's last packet.
    std::optional<TimePoint> first_missed_time;
    size_t missed_frame_count = 0;
    bool is_paused = false;
  };

  size_t layer_count_;
  std::array<Layer, kMaxLayerCount> layers_;
};

}  // namespace listcast::webrtc
