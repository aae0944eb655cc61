#pragma once

#include <array>
#include <cstdint>

#include "link/format.h"

namespace listcast::link {

// Remembers which of the latest datagram counters have been received.
class ReplayWindow {
 public:
  // A datagram may be overtaken by at least this many: 10 ms of a 4 Gbit/s link.
  static constexpr uint64_t kSize = 4032;

  // Returns the counter nearest to the next expected one whose low bits are `truncated`.
  uint64_t expand_counter(uint32_t truncated) const {
    constexpr uint64_t kRange = uint64_t{1} << kCounterBits;
    const uint64_t forward_distance = (truncated - expected_count_) % kRange;
    const uint64_t counter = expected_count_ + forward_distance;
    return forward_distance >= kRange / 2 && counter >= kRange ? counter - kRange : counter;
  }

  // Records an authenticated `counter`. Returns false if it is a duplicate or too old.
  bool insert(uint64_t counter) {
    if (counter >= expected_count_) {
      const uint64_t first_new_word = (expected_count_ + 63) / 64;
      const uint64_t last_word = std::min(counter / 64, first_new_word + words_.size() - 1);
      for (uint64_t word = first_new_word; word <= last_word; ++word) {
        words_[word % words_.size()] = 0;
      }
      expected_count_ = counter + 1;
    } else if (expected_count_ - counter > kSize) {
      return false;
    }
    uint64_t& word = words_[counter / 64 % words_.size()];
    const uint64_t bit = uint64_t{1} << counter % 64;
    const bool is_new = (word & bit) == 0;
    word |= bit;
    return is_new;
  }

 private:
  uint64_t expected_count_ = 0;  // The highest counter received, plus one
  std::array<uint64_t, kSize / 64 + 1> words_{};
};

}  // namespace listcast::link
