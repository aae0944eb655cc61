#include "lab/check/intervals.h"

namespace listcast::lab::check {

void IntervalSet::add(const Interval& interval) {
  if (interval.is_empty()) return;
  Interval merged = interval;
  const auto first = std::ranges::lower_bound(intervals_, interval.from - 1, {}, &Interval::to);
  auto last = first;
  for (; last != intervals_.end() && last->from <= interval.to + 1; ++last) {
    merged = {std::min(merged.from, last->from), std::max(merged.to, last->to)};
  }
  intervals_.insert(intervals_.erase(first, last), merged);
}

void IntervalSet::add(const IntervalSet& other) {
  for (const Interval& interval : other) add(interval);
}

void IntervalSet::subtract(const Interval& interval) {
  if (!overlaps(interval)) return;
  std::vector<Interval> remainder;
  for (const Interval& current : intervals_) {
    for (const Interval& part : {current.intersect({current.from, interval.from - 1}),
                                 current.intersect({interval.to + 1, current.to})}) {
      if (!part.is_empty()) remainder.push_back(part);
    }
  }
  intervals_ = std::move(remainder);
}

void IntervalSet::subtract(const IntervalSet& other) {
  for (const Interval& interval : other) subtract(interval);
}

IntervalSet IntervalSet::widen(int64_t before_ns, int64_t after_ns) const {
  IntervalSet result;
  for (const Interval& current : intervals_) {
    result.add({current.from - before_ns, current.to + after_ns});
  }
  return result;
}

IntervalSet IntervalSet::intersect(const Interval& interval) const {
  IntervalSet result;
  for (const Interval& current : intervals_) result.add(current.intersect(interval));
  return result;
}

bool IntervalSet::overlaps(const Interval& interval) const {
  const auto next = std::ranges::lower_bound(intervals_, interval.from, {}, &Interval::to);
  return next != intervals_.end() && next->overlaps(interval);
}

}  // namespace listcast::lab::check
