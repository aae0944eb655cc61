#include "monitor/recording_periods.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace listcast::monitor {

nlohmann::json list_recording_gaps(std::vector<Period> periods, double now, const Period& range) {
  periods.push_back({now, now});
  std::ranges::sort(periods, {}, &Period::start);
  nlohmann::json gaps = nlohmann::json::array();
  double covered_until = periods.front().end;
  for (const Period& period : periods) {
    // A clock that was ahead may have written later periods.
    if (period.start > now) break;
    if (period.start > covered_until && period.start > range.start && covered_until < range.end) {
      gaps.push_back({{"started_at", covered_until}, {"ended_at", period.start}});
    }
    covered_until = std::max(covered_until, period.end);
  }
  return gaps;
}

}  // namespace listcast::monitor
