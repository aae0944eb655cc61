#include "link/sequence_set.h"

#include <algorithm>

#include "link/format.h"

namespace listcast::link {

uint64_t SequenceSet::expand_number(uint32_t truncated) const {
  const int64_t number =
      static_cast<int64_t>(end_) + subtract_serial_numbers(truncated, end_, kCounterBits);
  return number >= 0 ? number : truncated;
}

const SequenceSet::Gap* SequenceSet::find_gap(uint64_t number) const {
  const auto gap = std::ranges::upper_bound(gaps_, number, {}, &Gap::end);
  return gap != gaps_.end() && gap->begin <= number ? &*gap : nullptr;
}

void SequenceSet::insert_out_of_order(TimePoint now, uint64_t number) {
  if (number > end_) {
    gaps_.push_back({end_, number, now});
    end_ = number + 1;
  } else if (const auto gap = std::ranges::upper_bound(gaps_, number, {}, &Gap::end);
             gap->end - gap->begin == 1) {
    gaps_.erase(gap);
  } else if (number == gap->begin) {
    ++gap->begin;
  } else if (number + 1 == gap->end) {
    --gap->end;
  } else {
    const Gap lower{gap->begin, number, gap->open_time};
    gap->begin = number + 1;
    gaps_.insert(gap, lower);
  }
  if (gaps_.size() > max_gap_count_) forget_gaps(gaps_.size() / 4 + 1);
}

void SequenceSet::forget_gaps_before(TimePoint time) {
  if (gaps_.empty() || gaps_[0].open_time >= time) return;
  forget_gaps(std::ranges::lower_bound(gaps_, time, {}, &Gap::open_time) - gaps_.begin());
}

void SequenceSet::forget_gaps(size_t count) {
  for (const Gap& gap : get_gaps().first(count)) {
    forgotten_count_ += gap.end - gap.begin;
    forgotten_end_ = gap.end;
  }
  gaps_.erase(gaps_.begin(), gaps_.begin() + static_cast<ptrdiff_t>(count));
}

}  // namespace listcast::link
