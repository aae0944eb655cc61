#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace listcast::lab {

struct EmulatorTotals {
  // Adds `other` if `sign` is 1, and subtracts it if `sign` is -1.
  void add_totals(const EmulatorTotals& other, int64_t sign = 1) {
    packet_count += sign * other.packet_count;
    dropped_count += sign * other.dropped_count;
    timed_count += sign * other.timed_count;
    late_count += sign * other.late_count;
    cpu_time += sign * other.cpu_time;
  }

  // Datagrams received and sent.
  uint64_t packet_count = 0;
  // Unintended drops: receive buffer overflows and failed sends.
  uint64_t dropped_count = 0;
  // Lateness samples, and those of them above the validity limit.
  uint64_t timed_count = 0;
  uint64_t late_count = 0;
  Duration cpu_time{};
};

// How well emulator threads kept up, which decides whether a run is valid.
class EmulatorStatistics : public EmulatorTotals {
 public:
  void record_lateness(Duration lateness) {
    ++lateness_counts_[std::clamp<int64_t>(lateness / kBucketWidth, 0, kBucketCount - 1)];
    ++timed_count;
    late_count += lateness > kLatenessLimit;
  }

  // Returns the upper bound of the bucket that holds `quantile`, at most 100 ms.
  Duration get_lateness(double quantile) const {
    double remaining_count = quantile * timed_count;
    int64_t index = 0;
    while (remaining_count > 0 && index < kBucketCount)
      remaining_count -= lateness_counts_[index++];
    return index * kBucketWidth;
  }

  // `sign` is as in add_totals.
  void add_statistics(const EmulatorStatistics& other, int64_t sign = 1) {
    for (int64_t i = 0; i < kBucketCount; ++i) {
      lateness_counts_[i] += sign * other.lateness_counts_[i];
    }
    add_totals(other, sign);
  }

 private:
  static constexpr Duration kLatenessLimit = 2ms;
  static constexpr Duration kBucketWidth = 20us;
  static constexpr int64_t kBucketCount = 5000;

  std::vector<uint64_t> lateness_counts_ = std::vector<uint64_t>(kBucketCount);
};

}  // namespace listcast::lab
