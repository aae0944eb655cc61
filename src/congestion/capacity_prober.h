#pragma once

#include <utility>
#include <vector>

#include "congestion/delay_controller.h"

namespace listcast::congestion {

// Three full datagrams per measurement interval. Fewer show no rate.
inline constexpr double kMinProbeBitsPerSecond = 360e3;
// The ratio of a probe to the last rate that has passed. It queues for 50 ms at most.
inline constexpr double kProbeGain = 1.5;
inline constexpr Duration kMinSearchInterval = 2s;

// Asks the pacer to send at this rate for this time, with padding if it lacks media. A zero
// duration cancels the running probe.
struct ProbeRequest {
  double bits_per_second = 0;
  Duration duration{};
};

// Searches for the capacity with a series of ever faster probes. A probe that passes proves
// little, because a token bucket may have paid for it. Only datagrams that were queued or dropped,
// when any bucket was empty, give a result.
class CapacityProber {
 public:
  bool is_searching() const { return search_.has_value(); }
  bool is_search_due(TimePoint now) const {
    return !search_ && now - search_end_time_ >= search_interval_;
  }
  // No probe exceeds `max_bits_per_second`. The search ends without a limit if that rate passes
  // for long enough to empty the deepest bucket.
  void start_search(const Observation& observation, double bits_per_second,
                    double max_bits_per_second);
  void cancel_search(TimePoint now);
  // Makes a new search due at once, with a first probe of at least `bits_per_second`.
  void expedite_search(double bits_per_second) {
    search_.reset();
    search_interval_ = 0s;
    first_probe_bits_per_second_ = bits_per_second;
  }
  // Returns a lower bound of the capacity, which may be 0 or infinite, when the search ends.
  std::optional<double> update_search(const Observation& observation, double random_loss_ratio);

  // Returns, once, the rate that the last passed probe needed even with the deepest bucket, or 0.
  double take_proven_rate() { return std::exchange(proven_bits_per_second_, 0); }
  std::optional<ProbeRequest> poll_request() { return std::exchange(request_, std::nullopt); }

 private:
  struct Search {
    double initial_bits_per_second = 0;
    double max_bits_per_second = 0;
    Duration initial_queue_delay{};
    Duration excess_jitter{};
    std::vector<Sample> samples;
    ProbeRequest probe;
    TimePoint probe_request_time;
    // A result that the running probe tests, or 0.
    double unconfirmed_bits_per_second = 0;
    bool can_repeat_probe = false;
  };

  // Lengthens the probe so that it first empties a bucket of `bucket_duration`.
  void request_probe(TimePoint now, Search& search, double bits_per_second,
                     Duration bucket_duration);

  std::optional<Search> search_;
  std::optional<ProbeRequest> request_;
  double proven_bits_per_second_ = 0;
  double first_probe_bits_per_second_ = 0;
  TimePoint search_end_time_;
  Duration search_interval_{};
  // The depth of the link's token bucket in the last search, as the time to fill it.
  Duration bucket_duration_{};
};

}  // namespace listcast::congestion
