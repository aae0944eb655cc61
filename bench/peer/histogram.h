#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/time.h"

namespace listcast::bench {

// Durations in buckets of 10 microseconds. Those above one second fall in the last bucket.
class Histogram {
 public:
  void add_sample(Duration value) {
    ++buckets_[std::clamp<int64_t>(value / kBucketWidth, 0, kBucketCount - 1)];
  }

  void merge_samples(const Histogram& other) {
    std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus());
  }

  double get_quantile_ms(double quantile) const {
    double remaining = quantile * std::reduce(buckets_.begin(), buckets_.end(), 0.0);
    int index = 0;
    while (index < kBucketCount - 1 && (remaining -= buckets_[index]) > 0) ++index;
    return to_milliseconds((index + 1) * kBucketWidth);
  }

 private:
  static constexpr Duration kBucketWidth = 10us;
  static constexpr int kBucketCount = 100'000;

  std::vector<uint32_t> buckets_ = std::vector<uint32_t>(kBucketCount);
};

}  // namespace listcast::bench
