#pragma once

#include <deque>

#include "congestion/congestion_controller.h"

namespace listcast::webrtc {

// Spares a congestion controller the feedback of a link that has no limit, loss or queue, which
// would change none of its decisions (journal/gateway-output-path.md). The gate keeps as much of it
// as the controller's history holds, and passes that on at the first sign of congestion.
class FeedbackGate {
 public:
  explicit FeedbackGate(congestion::CongestionController& controller) : controller_(controller) {}

  // As CongestionController::add_packet, for one path.
  void add_packet(TimePoint now, const congestion::PacketFeedback& packet);
  // Call it after each feedback message. Returns whether it has updated the controller's rate.
  bool update_rate(TimePoint now, Duration round_trip_time);

 private:
  // In microseconds, modulo 2^32.
  struct Sample {
    uint32_t send_time = 0;
    uint32_t delay = 0;
    uint32_t size = 0;
  };

  void replay_samples(TimePoint now);

  congestion::CongestionController& controller_;
  // Until then, all feedback passes.
  TimePoint open_end_time_;
  // The controller's base delay and carried rate expire, so it gets some feedback by then.
  TimePoint refresh_time_;
  // The lowest one-way delays since the last refresh and in the interval before it.
  std::array<Duration, 2> min_delays_{Duration::max(), Duration::max()};
  Duration round_trip_time_{};
  std::deque<Sample> samples_;
};

}  // namespace listcast::webrtc
