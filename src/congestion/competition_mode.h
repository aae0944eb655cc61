#pragma once

#include <variant>

#include "congestion/delay_controller.h"

namespace listcast::congestion {

// Holds a share beside loss-based flows, which fill the queue however far a delay-based flow backs
// off. While another flow keeps a queue standing, the rate ignores delay and follows TCP-friendly
// additive increase and multiplicative decrease.
class CompetitionMode {
 public:
  // Call for each observation of a standing queue that is not this flow's own. Returns the new
  // rate, or nothing while the delay controller should still try to drain the queue.
  // `bits_per_second` may be infinite, and then stays so until the queue overflows.
  std::optional<double> update_rate(const Observation& observation, double bits_per_second,
                                    bool has_overflowed);
  // The queue has drained, or is this flow's own.
  void reset() { state_ = Inactive{}; }
  bool is_competing() const { return std::holds_alternative<Competing>(state_); }

 private:
  struct Inactive {};
  struct Draining {
    TimePoint deadline;
    double initial_bits_per_second = 0;
  };
  struct Competing {
    TimePoint next_decrease_time;
  };

  std::variant<Inactive, Draining, Competing> state_;
  Duration smoothed_queue_delay_{};
};

// A rate counts as validated up to this multiple of the rate in use (RFC 7661).
inline constexpr double kMaxUnusedRateRatio = 2;

}  // namespace listcast::congestion
