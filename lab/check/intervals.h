// Times on the scenario clock, in nanoseconds, and sets of them.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

namespace listcast::lab::check {

inline constexpr int64_t kMillisecond = 1'000'000;
inline constexpr int64_t kSecond = 1'000'000'000;
// Later than any event, yet small enough that adding a margin cannot overflow.
inline constexpr int64_t kNever = INT64_MAX / 4;

inline int64_t convert_seconds(double seconds) {
  return std::llround(seconds * kSecond);
}
inline double to_seconds(int64_t time_ns) {
  return static_cast<double>(time_ns) / kSecond;
}
inline double to_milliseconds(int64_t time_ns) {
  return to_seconds(time_ns) * 1000;
}

// Includes both ends. Empty when `from` is after `to`.
struct Interval {
  int64_t from = -kNever;
  int64_t to = kNever;

  bool is_empty() const { return from > to; }
  bool contains(int64_t time_ns) const { return from <= time_ns && time_ns <= to; }
  bool overlaps(const Interval& other) const { return !intersect(other).is_empty(); }
  Interval intersect(const Interval& other) const {
    return {std::max(from, other.from), std::min(to, other.to)};
  }
  bool operator==(const Interval&) const = default;
};

// Disjoint intervals in ascending order.
class IntervalSet {
 public:
  IntervalSet() = default;
  explicit IntervalSet(const Interval& interval) { add(interval); }

  void add(const Interval& interval);
  void add(const IntervalSet& other);
  void subtract(const Interval& interval);
  void subtract(const IntervalSet& other);
  // Each interval starts `before_ns` earlier and ends `after_ns` later.
  IntervalSet widen(int64_t before_ns, int64_t after_ns) const;
  IntervalSet intersect(const Interval& interval) const;

  bool is_empty() const { return intervals_.empty(); }
  bool overlaps(const Interval& interval) const;
  bool contains(int64_t time_ns) const { return overlaps({time_ns, time_ns}); }
  auto begin() const { return intervals_.begin(); }
  auto end() const { return intervals_.end(); }

 private:
  std::vector<Interval> intervals_;
};

}  // namespace listcast::lab::check
