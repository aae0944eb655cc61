#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace listcast::relay {

// Smooths a relay's utilization, and notices when the relay has become slower rather than busier.
class LoadMeter {
 public:
  static constexpr Duration kSmoothingTime = 400ms;
  // A relay above this is full.
  static constexpr double kFullLoad = 0.9;

  // `work` has arrived since the previous sample, in any constant unit.
  void add_sample(TimePoint now, double utilization, uint64_t work, bool is_shedding);
  // Takes the offered over the forwarded work of a relay that is behind, whose utilization cannot
  // show by how much. Returns whether that has replaced the smoothed load.
  bool set_demand_ratio(double demand_ratio);

  double get_load() const { return load_; }
  // The latest demand over the load that it has set, which is limited. At least 1.
  double get_excess_demand() const { return excess_demand_; }
  // Of about the last 100 ms.
  double get_recent_utilization() const { return recent_utilization_; }
  // If the relay is full with work that usually leaves it half idle, as under a CPU quota or a
  // flood, returns that usual utilization.
  std::optional<double> find_usual_load() const;
  // When that was last so.
  TimePoint get_slow_time() const { return slow_time_; }

 private:
  struct Totals {
    double busy_seconds = 0;
    double work = 0;
  };

  void end_interval();

  TimePoint sample_time_ = kNever;
  double load_ = 0;
  double excess_demand_ = 1;
  double recent_utilization_ = 0;
  Duration interval_duration_{};
  Totals interval_;
  bool has_interval_shed_ = false;
  // Decaying sums over the intervals in which the relay kept up, and over those since.
  Totals usual_;
  Totals full_;
  TimePoint slow_time_ = TimePoint::min();
};

}  // namespace listcast::relay
