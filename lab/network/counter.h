#pragma once

#include <atomic>
#include <cstdint>

namespace listcast::lab {

// A wrapping count that one thread increments and any thread reads.
class Counter {
 public:
  void increment(uint32_t amount = 1) {
    value_.store(get_value() + amount, std::memory_order_relaxed);
  }
  uint32_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint32_t> value_{0};
};

}  // namespace listcast::lab
