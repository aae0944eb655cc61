#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace listcast::client {

// A burst, followed by `bits_per_second` for `duration`.
struct Probe {
  size_t burst_size = 0;
  double bits_per_second = 0;
  Duration duration{};
};

// Estimates the capacity of one direction of the home link. The estimate falls only when the link
// is seen saturated, and rises only to a rate that the link has demonstrably carried.
class CapacityEstimator {
 public:
  struct Options {
    // The shape of a probe while the estimate rises. Other probes are short bursts.
    Duration rising_burst_duration{};
    Duration rising_probe_duration{};
    // Measured rates include margins that protect short intervals and cost a mere burst about 7%,
    // on top of the headroom that the allocations leave. Up to this factor is given back.
    double max_margin_refund = 1;
  };

  explicit CapacityEstimator(const Options& options) : options_(options) {}

  // Every byte beyond the first `byte_total` entered the link's queue at `time` or later.
  void add_arrival(TimePoint time, uint64_t byte_total);
  // Returns the bytes that had entered the queue before `time`, or 0 if the log starts later.
  uint64_t find_total_before(TimePoint time, uint64_t current_total) const;
  // Returns the longest that the first `byte_total` bytes can still have to wait at `time`, if the
  // queue drains at `rate_ratio` times the estimate.
  Duration compute_max_queue_delay(TimePoint time, uint64_t byte_total,
                                   double rate_ratio = 1) const;
  // The first `byte_total` bytes had left the queue by `time`.
  void add_departure(TimePoint time, uint64_t byte_total);
  // Up to `byte_count` of the bytes that have entered the queue did not pass the link.
  void add_lost_bytes(uint64_t byte_count);
  void handle_saturation(TimePoint now, double bits_per_second);
  // Treats the lower bound as the capacity if the link is slow, because a burst has queued or
  // overflowed.
  void handle_burst(TimePoint now);
  // Whether the link is known to be so much faster than `demand` that pacing would only add delay.
  bool is_fast(double demand) const;
  void release_limit() { is_limited_ = false; }

  // Shortens later probes if the last one may have overflowed the queue.
  void handle_loss(TimePoint now, int64_t datagram_count);
  // Returns the probe that is due now, if any. `is_urgent`: media is withheld.
  std::optional<Probe> poll_probe(TimePoint now, bool is_urgent);

  double get_bits_per_second() const { return bits_per_second_; }
  // Whether the link has been seen saturated. Otherwise the estimate is only a lower bound.
  bool is_limited() const { return is_limited_; }

 private:
  struct Arrival {
    TimePoint time;
    uint64_t byte_total = 0;
    // Of the later bytes.
    uint64_t lost_bytes = 0;
  };

  // What any usable link carries: the audio of a full call.
  static constexpr double kInitialBitsPerSecond = 1e6;

  const Options options_;
  std::vector<Arrival> arrivals_;
  // Traffic from before a drop in capacity proves nothing about the link now.
  TimePoint saturation_time_ = TimePoint::min();
  double bits_per_second_ = kInitialBitsPerSecond;
  double saturated_bits_per_second_ = 0;
  bool is_limited_ = false;
  TimePoint probe_time_ = TimePoint::min();
  TimePoint probe_result_time_ = TimePoint::min();
  bool has_shallow_queue_ = false;
  int failed_probe_count_ = 0;
  // The estimate when the last probe was sent.
  double probed_bits_per_second_ = 0;
};

}  // namespace listcast::client
