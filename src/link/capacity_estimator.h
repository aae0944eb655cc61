#pragma once

#include <optional>

#include "link/types.h"

namespace listcast::link {

// Finds the rate of a hop from the totals in its feedback, at no cost per datagram. It suits relay
// links, which carry many flows. A hop has no limit until it shows a standing queue or loss. The
// limit is then below the delivered rate, and rises ever faster once the congestion has ended.
// A queue or loss that remains although this sender has slowed is not its own, and is ignored.
class CapacityEstimator {
 public:
  struct Sample {
    // On the peer's clock.
    TimePoint time;
    // With the offset between the clocks.
    Duration one_way_delay{};
    Duration rtt{};
    DirectionCounters counters;
  };

  // Returns whether the limit may have changed.
  bool add_sample(const Sample& sample);
  // What a hop delivers or loses around a stall or an outage says nothing about its capacity.
  void discard_interval() { interval_start_.reset(); }
  // With IP and UDP headers. 0 without a limit.
  double get_bits_per_second() const { return bits_per_second_; }

 private:
  struct Interval {
    TimePoint end_time;
    double delivered_bits_per_second = 0;
    double datagram_count = 0;
    double loss_ratio = 0;
    Duration queue_delay{};
  };
  // Congestion that has not eased since `start_time`.
  struct Episode {
    TimePoint start_time;
    Duration peak_queue_delay{};
    double initial_loss_ratio = 0;
    // Follows a fall only slowly, because a delay that is no queue delivers whatever is sent.
    double delivered_bits_per_second = 0;
  };

  // The time since the hop got its limit. It can span many episodes.
  struct LimitedPeriod {
    // From then on, the peer receives what was sent under the limit.
    TimePoint effective_time;
    double initial_bits_per_second = 0;
    double datagram_count = 0;
    double lost_count = 0;
  };

  bool is_congested(const Interval& interval) const;
  void lower_limit(const Interval& interval, Duration rtt);
  void raise_limit(const Interval& interval, Duration duration);

  std::optional<Sample> interval_start_;
  Duration min_delay_{};
  // What the hop shows whatever this sender does.
  std::optional<Duration> base_delay_;
  double base_loss_ratio_ = 0;
  std::optional<Episode> episode_;
  // In consecutive congested intervals.
  double lost_count_ = 0;
  LimitedPeriod period_;
  TimePoint congestion_time_;
  // Whether that congestion was a queue.
  bool has_queue_ = false;
  double bits_per_second_ = 0;
};

}  // namespace listcast::link
