#pragma once

#include <cstdint>
#include <map>

#include "lab/check/intervals.h"
#include "lab/check/measurement.h"

namespace listcast::lab::timing {

// Durations, rounded up to three significant digits, so that a summary file holds all of them.
struct Histogram {
  // check::kNever is an infinite duration.
  void add_duration(int64_t duration_ns) {
    int64_t unit_ns = 10'000;
    while (duration_ns / unit_ns >= 1000) unit_ns *= 10;
    const int64_t unit_count = (std::max<int64_t>(duration_ns, 0) + unit_ns - 1) / unit_ns;
    ++counts[std::min(unit_count * unit_ns, check::kNever)];
  }

  void merge(const Histogram& other) {
    for (const auto& [duration_ns, count] : other.counts) counts[duration_ns] += count;
  }

  uint64_t count_durations() const {
    uint64_t total = 0;
    for (const auto& [duration_ns, count] : counts) total += count;
    return total;
  }

  // The histogram is not empty.
  int64_t get_percentile_ns(size_t percent) const {
    const size_t index = check::get_percentile_index(count_durations(), percent);
    uint64_t total = 0;
    for (const auto& [duration_ns, count] : counts) {
      if ((total += count) > index) return duration_ns;
    }
    return check::kNever;
  }

  std::map<int64_t, uint64_t> counts;
};

}  // namespace listcast::lab::timing
