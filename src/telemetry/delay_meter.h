// The evidence that a relay or its links are slow.
#pragma once

#include <optional>

#include "telemetry/types.h"

namespace listcast::telemetry {

// Ten times the overlay's delay budget, and more than a jitter buffer hides.
inline constexpr Duration kSlowDelay = 100ms;

// A link's usual round-trip time. It follows a decrease at once, and a lasting increase, such as a
// longer network path, within minutes.
class RttBaseline {
 public:
  // Returns how far `rtt` is above the baseline.
  Duration add_sample(Duration rtt);

 private:
  std::optional<Duration> baseline_;
};

// Measures the delay that a relay adds in its queues or by stalls, and the delay that all its
// links share. That one may be in its host, or on a path that they all take.
class DelayMeter {
 public:
  struct Slowdown {
    TimePoint time;
    Duration delay{};
  };
  // The latest of each kind, if it is recent.
  struct Slowdowns {
    std::optional<Slowdown> relay;
    std::optional<Slowdown> links;
  };

  // Adds one responsive neighbor's round-trip time above its baseline to this round.
  void add_link_delay(Duration delay);
  void mark_round_as_slow() { is_round_slow_ = true; }
  // `queue_delay` is the round's longest wait.
  Slowdowns finish_round(TimePoint now, Duration queue_delay);
  // Whether the relay has just resumed from a stall long enough for its peers to give up sessions.
  bool follows_stall(TimePoint now) const;

 private:
  Duration get_round_lateness(TimePoint now) const;

  std::optional<TimePoint> round_time_;
  bool is_round_slow_ = false;
  size_t link_count_ = 0;
  Duration min_link_delay_ = Duration::max();
  Slowdowns slowdowns_;
  TimePoint stall_end_time_ = TimePoint::min();
};

}  // namespace listcast::telemetry
