// The acknowledgement frame (docs/protocol.md).
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "link/format.h"

namespace listcast::link {

// The receiver's final result for each datagram counter in [begin, end).
struct Acknowledgement {
  // With at most 7 bytes per counter and 4 per age, the frame fits a datagram of the base MTU.
  static constexpr size_t kMaxRangeCount = 32;
  static constexpr size_t kMaxArrivalCount = 128;

  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  uint64_t begin = 0;
  uint64_t end = 0;
  // Datagram end - 1 announced a successor, which is overdue.
  bool is_tail_missing = false;
  // Descending. All other counters were received.
  absl::InlinedVector<Range, kMaxRangeCount> lost_ranges;
  // How long before this frame the last received datagrams arrived, in wire time, by descending
  // counter.
  absl::InlinedVector<Duration, kMaxArrivalCount> arrival_ages;

  bool is_received(uint64_t counter) const {
    if (counter < begin || counter >= end) return false;
    for (const Range& range : lost_ranges) {
      if (counter >= range.begin) return counter >= range.end;
    }
    return true;
  }
  // Whether all counters in [first, limit) were received.
  bool are_received(uint64_t first, uint64_t limit) const {
    return first >= begin && limit <= end &&
           std::ranges::none_of(lost_ranges, [&](const Range& range) {
             return range.begin < limit && first < range.end;
           });
  }
};

void write_acknowledgement(const Acknowledgement& acknowledgement, ByteWriter& writer);
// Returns false if `body` is malformed. `acknowledgement` is initially empty.
bool parse_acknowledgement(ByteView body, Acknowledgement& acknowledgement);

}  // namespace listcast::link
