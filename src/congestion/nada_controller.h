#pragma once

#include "congestion/delay_controller.h"

namespace listcast::congestion {

// The reference rate calculation of NADA (RFC 8698, section 4.3).
class NadaController final : public DelayController {
 public:
  double update_rate(const Observation& observation, double bits_per_second) override;
  void handle_rate_reset() override { previous_queue_delay_ = 0ns; }

 private:
  Duration previous_queue_delay_{};
  TimePoint ramp_up_time_;
};

}  // namespace listcast::congestion
