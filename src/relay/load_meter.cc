#include "relay/load_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::relay {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kUsualAveragingTime = 1s;
// Beyond this the demand is mostly keyframes and repairs, which end with the overload.
constexpr double kMaxDemandRatio = 2;

double compute_decay(Duration elapsed, Duration time_constant) {
  return std::exp(-to_seconds(elapsed) / to_seconds(time_constant));
}

}  // namespace

void LoadMeter::add_sample(TimePoint now, double utilization, uint64_t work, bool is_shedding) {
  const Duration elapsed = now - std::min(now, std::exchange(sample_time_, now));
  // A pause of the process is one sample, however long it was.
  const Duration weight = utilization > load_ ? std::min(elapsed, kInterval) : elapsed;
  load_ = utilization + (load_ - utilization) * compute_decay(weight, kSmoothingTime);
  interval_duration_ += elapsed;
  has_interval_shed_ |= is_shedding;
  interval_.busy_seconds += utilization * to_seconds(elapsed);
  interval_.work += static_cast<double>(work);
  if (interval_duration_ >= kInterval) end_interval();
}

void LoadMeter::end_interval() {
  const Duration duration = std::exchange(interval_duration_, 0ns);
  const Totals interval = std::exchange(interval_, {});
  recent_utilization_ = interval.busy_seconds / to_seconds(duration);
  // Work that is shed costs less than usual.
  const bool is_full = std::exchange(has_interval_shed_, false) || recent_utilization_ > kFullLoad;
  const double decay = compute_decay(duration, kUsualAveragingTime);
  Totals& totals = is_full ? full_ : usual_;
  totals = {totals.busy_seconds * decay + interval.busy_seconds,
            totals.work * decay + interval.work};
  if (!is_full) full_ = {};
  if (find_usual_load()) slow_time_ = sample_time_;
}

bool LoadMeter::set_demand_ratio(double demand_ratio) {
  const double demand = recent_utilization_ * demand_ratio;
  excess_demand_ = std::max(demand / kMaxDemandRatio, 1.0);
  if (demand <= 1) return false;
  load_ = std::min(demand, kMaxDemandRatio);
  return true;
}

// A burst arrives in one interval and takes several, so the whole period counts.
std::optional<double> LoadMeter::find_usual_load() const {
  if (recent_utilization_ <= kFullLoad || usual_.work == 0) return std::nullopt;
  const double load = full_.work / full_.busy_seconds * usual_.busy_seconds / usual_.work;
  return load < 0.5 ? std::optional(load) : std::nullopt;
}

}  // namespace listcast::relay
