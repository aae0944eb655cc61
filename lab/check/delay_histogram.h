#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace listcast::lab::check {

class DelayHistogram {
 public:
  // kNever is an infinite delay.
  void add_delay(int64_t delay_ns);
  void merge(const DelayHistogram& other);
  // Returns nothing if no delay was added.
  std::optional<double> get_percentile_ms(size_t percent) const;

 private:
  std::vector<uint64_t> bin_counts_;
  uint64_t total_count_ = 0;
};

}  // namespace listcast::lab::check
