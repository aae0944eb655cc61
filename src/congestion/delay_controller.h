#pragma once

#include "congestion/samples.h"

namespace listcast::congestion {

// The state of the link at one update of the controller.
struct Observation {
  TimePoint time;
  // The time since the previous update, and the samples of that time.
  Duration interval{};
  Samples new_samples;
  Duration queue_delay{};
  Duration excess_jitter{};
  // Without the queue.
  Duration round_trip_time{};
  // Until a new rate or a probe shows in the entry times.
  Duration control_delay{};
  bool has_single_path = true;
  // Infinite without a limit.
  double allowed_bits_per_second = 0;
  double sent_bits_per_second = 0;
  double delivered_bits_per_second = 0;
  // The most that the link has carried in the last half minute or so.
  double carried_bits_per_second = 0;
};

// A published control law that moves a rate by the delay. CongestionController bounds the result,
// and handles loss.
class DelayController {
 public:
  virtual ~DelayController() = default;

  virtual double update_rate(const Observation& observation, double bits_per_second) = 0;
  // The rate has been set to a measured capacity, and has no allowance for the current queue.
  virtual void handle_rate_reset() = 0;
};

}  // namespace listcast::congestion
