// The value of one metric, and accumulators that keep the evidence for it.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <string>
#include <vector>

namespace listcast::lab::check {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct Measurement {
  std::optional<double> value;  // Absent: not exercised.
  std::string evidence;
  bool is_supported = true;  // False: the history lacks the records that the metric needs.
  double weight = 0;         // Of a ratio or a mean: its denominator.

  // `describe` returns the evidence, and is called only when it is kept.
  template <typename Describe>
  void keep_maximum(double candidate, Describe describe) {
    if (value && candidate <= *value) return;
    value = candidate;
    evidence = describe();
  }

  template <typename Describe>
  void count_violation(Describe describe) {
    if (evidence.empty()) evidence = describe();
    value = value.value_or(0) + 1;
  }
};

// The 0-based index of the nearest-rank percentile among `count` sorted values. `count` is not 0.
inline size_t get_percentile_index(size_t count, size_t percent) {
  return std::max<size_t>(1, (count * percent + 99) / 100) - 1;
}

inline std::optional<double> get_percentile(std::vector<double> values, size_t percent) {
  if (values.empty()) return std::nullopt;
  const auto rank = values.begin() + get_percentile_index(values.size(), percent);
  std::ranges::nth_element(values, rank);
  return *rank;
}

}  // namespace listcast::lab::check
