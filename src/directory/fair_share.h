#pragma once

#include <cstddef>

namespace listcast::directory {

// Shares a bounded resource between identities by a dynamic threshold: an identity gets one more
// entry only while `reserve_factor` times as many as it holds are free. One that holds none is
// refused only if none is free.
constexpr bool is_within_fair_share(size_t own_count, size_t total_count, size_t capacity,
                                    size_t reserve_factor) {
  return total_count + reserve_factor * own_count < capacity;
}

}  // namespace listcast::directory
