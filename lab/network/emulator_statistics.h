#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/time.h"

namespace listcast::lab {

// How well emulator threads kept up, which decides whether a run is valid.
class EmulatorStatistics {
 public:
  void record_lateness(Duration lateness) {
    ++lateness_counts_[std::clamp<int64_t>(lateness / kBucketWidth, 0, kBucketCount - 1)];
  }

  // Returns the upper bound of the bucket that holds `quantile`, at most 100 ms.
  Duration get_lateness(double quantile) const {
    double remaining_count =
        quantile * std::accumulate(lateness_counts_.begin(), lateness_counts_.end(), 0.0);
    int64_t index = 0;
    while (remaining_count > 0 && index < kBucketCount)
      remaining_count -= lateness_counts_[index++];
    return index * kBucketWidth;
  }

  void merge_statistics(const EmulatorStatistics& other) {
    for (int64_t i = 0; i < kBucketCount; ++i) lateness_counts_[i] += other.lateness_counts_[i];
    packet_count += other.packet_count;
    dropped_count += other.dropped_count;
    cpu_time += other.cpu_time;
  }

  // Datagrams received and sent.
  uint64_t packet_count = 0;
  // Unintended drops: receive buffer overflows and failed sends.
  uint64_t dropped_count = 0;
  Duration cpu_time{};

 private:
  static constexpr Duration kBucketWidth = 20us;
  static constexpr int64_t kBucketCount = 5000;

  std::vector<uint64_t> lateness_counts_ = std::vector<uint64_t>(kBucketCount);
};

}  // namespace listcast::lab
