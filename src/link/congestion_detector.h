#pragma once

#include "link/types.h"

namespace listcast::link {

// Above the scheduling delays of two busy hosts, and below the queue of a shallow shaper.
inline constexpr Duration kStandingQueueDelay = 20ms;
// Less loss than this is left to repair.
inline constexpr double kToleratedLossRatio = 0.02;

// Decides whether extra traffic would displace a hop's first transmissions. A standing queue shows
// that. A short queue or a policer shows only loss, as a path with random loss does, which needs
// its repairs. So a hop with heavy loss briefly sends less, and is congested if the loss then
// falls.
class CongestionDetector {
 public:
  enum class State : uint8_t {
    kClear,
    // Extra traffic is restricted in order to learn the cause of the loss.
    kTesting,
    kCongested,
  };

  // Takes what a feedback frame says about the outbound direction.
  void add_sample(TimePoint now, Duration queue_delay, Duration rtt,
                  const DirectionCounters& counters);
  State get_state() const { return state_; }
  // Whether the hop has gone without congestion for long enough to try twice its audio.
  bool has_spare_capacity(TimePoint now) const;

 private:
  void start_interval(TimePoint now, const DirectionCounters& counters);
  void set_state(State state, TimePoint end_time);

  State state_ = State::kClear;
  // The earliest end of the state.
  TimePoint end_time_;
  // From when on has_spare_capacity may be true.
  TimePoint recovery_time_ = TimePoint::min();
  // The current measurement of the loss.
  TimePoint start_time_;
  uint32_t start_expected_count_ = 0;
  uint32_t start_received_count_ = 0;
  // Before the test.
  float reference_loss_ratio_ = 0;
};

}  // namespace listcast::link
