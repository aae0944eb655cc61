#pragma once

#include <cstdint>
#include <limits>

#include "base/mix_bits.h"

namespace listcast::emulation {

// A seeded generator with 8 bytes of state, so that each of 200,000 participants can own several.
// Satisfies UniformRandomBitGenerator.
class FastRandom {
 public:
  using result_type = uint64_t;

  // Different values of `stream` give independent sequences for one `seed`.
  FastRandom(uint64_t seed, uint64_t stream) : state_(mix_bits(mix_bits(seed) + stream)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  // Returns an integer in [0, bound). `bound` is positive.
  uint64_t draw_below(uint64_t bound) { return (*this)() % bound; }

 private:
  uint64_t state_;
};

}  // namespace listcast::emulation
