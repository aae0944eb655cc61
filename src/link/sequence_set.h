#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace listcast::link {

// The datagram counters or record ids that have been received: all numbers below get_end(), except
// for a list of gaps. Without loss it has no list and touches no other memory. A forgotten gap
// counts as received, so no number is ever accepted twice.
class SequenceSet {
 public:
  struct Gap {
    uint64_t begin = 0;
    uint64_t end = 0;
    // When the first later number arrived.
    TimePoint open_time;
  };

  explicit SequenceSet(size_t max_gap_count) : max_gap_count_(max_gap_count) {}

  // Returns the number nearest to get_end() whose low kCounterBits bits are `truncated`.
  uint64_t expand_number(uint32_t truncated) const;

  bool contains(uint64_t number) const { return number < end_ && find_gap(number) == nullptr; }
  // Returns the gap that has `number`, or null. Valid until the next change.
  const Gap* find_gap(uint64_t number) const;

  // Adds `number`, which the set does not contain.
  void insert(TimePoint now, uint64_t number) {
    if (number == end_) {
      ++end_;
    } else {
      insert_out_of_order(now, number);
    }
  }

  void forget_gaps_before(TimePoint time);

  uint64_t get_end() const { return end_; }
  size_t get_max_gap_count() const { return max_gap_count_; }
  // Ascending.
  std::span<const Gap> get_gaps() const { return gaps_; }
  // How many numbers the forgotten gaps had, and the end of the last one.
  uint64_t get_forgotten_count() const { return forgotten_count_; }
  uint64_t get_forgotten_end() const { return forgotten_end_; }

 private:
  void insert_out_of_order(TimePoint now, uint64_t number);
  void forget_gaps(size_t count);

  uint64_t end_ = 0;
  std::vector<Gap> gaps_;
  uint64_t forgotten_count_ = 0;
  uint64_t forgotten_end_ = 0;
  size_t max_gap_count_;
};

}  // namespace listcast::link
