// The evidence that a relay is slow.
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

// Measures the delay that a relay adds: in its queues, by stalls of its process, or in its host.
class DelayMeter {
 public:
  struct Slowdown {
    TimePoint time;
    Duration delay{};
  };

  // Adds one responsive neighbor's round-trip time above its baseline to this round.
  void add_link_delay(Duration delay);
  // Adds a new measurement of a client's round trip, which is an upper bound of the host's delay.
  void add_client_rtt(Duration rtt) {
    min_client_rtt_ = std::min(min_client_rtt_.value_or(rtt), rtt);
  }
  void mark_round_as_slow() { is_round_slow_ = true; }
  // Returns the latest slowdown if it is recent. `queue_delay` is the round's longest wait.
  std::optional<Slowdown> finish_round(TimePoint now, Duration queue_delay);
  // Whether the relay has just resumed from a stall long enough for its peers to give up sessions.
  bool follows_stall(TimePoint now) const;

 private:
  Duration get_round_lateness(TimePoint now) const;

  std::optional<TimePoint> round_time_;
  bool is_round_slow_ = false;
  size_t link_count_ = 0;
  Duration min_link_delay_ = Duration::max();
  std::optional<Duration> min_client_rtt_;
  Duration previous_min_client_rtt_ = Duration::max();
  // The latest `min_client_rtt_` since the links' shared delay began.
  Duration max_host_delay_ = Duration::max();
  std::optional<Slowdown> latest_slowdown_;
  TimePoint stall_end_time_ = TimePoint::min();
};

}  // namespace listcast::telemetry
