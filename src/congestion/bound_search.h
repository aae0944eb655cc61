#pragma once

#include "congestion/capacity_bound.h"
#include "congestion/capacity_prober.h"

namespace listcast::congestion {

// Raises a CapacityBound with probes of doubling rates. Each waits until it fits into what the
// bound allows over 2 s, so a search cannot overload the link on that time scale.
class BoundSearch {
 public:
  struct Input {
    // A search starts while the bound is below the first rate, and ends at the second.
    double sufficient_bits_per_second = 0;
    double target_bits_per_second = 0;
    // A rate that the link has carried for one measurement interval, and the current load.
    double carried_bits_per_second = 0;
    double sent_bits_per_second = 0;
    // What a probe may add to that load.
    double spare_bit_count = 0;
    // Whether the load makes room while a probe waits.
    bool is_load_yielding = false;
  };

  std::optional<ProbeRequest> update_search(TimePoint now, const CapacityBound& bound,
                                            const Input& input);
  // The last search has ended at another link's rate, so the next is due.
  void skip_interval() { end_time_ = TimePoint::min(); }
  bool is_searching() const { return search_.has_value(); }
  // Whether a probe of the running search has met a queue or a policer.
  bool has_saturated_link() const { return search_ && search_->saturation_count > 0; }
  bool is_probing() const { return search_ && search_->is_running; }
  // The longest time that a probe of the running search has waited for the budget.
  Duration get_budget_wait() const { return search_ ? search_->budget_wait : 0ns; }
  bool has_completed_search() const { return interval_ > 0ns; }
  bool is_first_search() const { return search_ && interval_ == 0ns; }

 private:
  struct Search {
    // The next probe, or the running one.
    ProbeRequest probe;
    bool is_running = false;
    Duration budget_wait{};
    // The previous probe had the highest rate, and did not saturate the link.
    bool has_passed_max_rate = false;
    // When that probe was selected or started.
    TimePoint time;
    double initial_bits_per_second = 0;
    int saturation_count = 0;
    // The bound when the last probe started.
    double previous_bits_per_second = 0;
    // Of probes at the highest rate that have passed without raising the bound.
    int ineffective_probe_count = 0;
  };

  void start_search(TimePoint now, const CapacityBound& bound, const Input& input);
  // Returns false if no further probe would raise the bound.
  bool select_next_probe(TimePoint now, const CapacityBound& bound, double max_rate,
                         bool is_load_yielding, Search& search) const;

  std::optional<Search> search_;
  TimePoint end_time_;
  // The bound at `end_time_`.
  double end_bits_per_second_ = 0;
  // Between searches; 0 until the first has ended.
  Duration interval_{};
};

}  // namespace listcast::congestion
