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

void LoadMeter::add_sample(TimePoint now, double utilization, uint64_t work) {
  const Duration elapsed = now - std::min(now, std::exchange(sample_time_, now));
  // A pause of the process is one sample, however long it was.
  const Duration weight = utilization > load_ ? std::min(elapsed, kInterval) : elapsed;
  load_ = utilization + (load_ - utilization) * compute_decay(weight, kSmoothingTime);
  interval_duration_ += elapsed;
  interval_.busy_seconds += utilization * to_seconds(elapsed);
  interval_.work += static_cast<double>(work);
  if (interval_duration_ >= kInterval) end_interval();
}

void LoadMeter::end_interval() {
  const Duration duration = std::exchange(interval_duration_, 0ns);
  const Totals interval = std::exchange(interval_, {});
  recent_utilization_ = interval.busy_seconds / to_seconds(duration);
  usual_load_ = usual_.work > 0
                    ? interval.work / to_seconds(duration) * usual_.busy_seconds / usual_.work
                    : 1;
  const bool is_full = recent_utilization_ > kFullLoad;
  slow_interval_count_ = is_full && usual_load_ < 0.5 ? slow_interval_count_ + 1 : 0;
  if (slow_interval_count_ > 0) slow_time_ = sample_time_;
  if (is_full) return;
  const double decay = compute_decay(duration, kUsualAveragingTime);
  usual_ = {usual_.busy_seconds * decay + interval.busy_seconds,
            usual_.work * decay + interval.work};
}

void LoadMeter::set_demand_ratio(double demand_ratio) {
  if (demand_ratio > 1 && recent_utilization_ > kFullLoad) {
    load_ = std::min(demand_ratio, kMaxDemandRatio);
  }
}

// After a pause, the second interval has all the work of the first.
std::optional<double> LoadMeter::find_usual_load() const {
  return slow_interval_count_ >= 2 ? std::optional(usual_load_) : std::nullopt;
}

}  // namespace listcast::relay
