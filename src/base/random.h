#pragma once

#include <cstdint>
#include <limits>
#include <random>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast {

// The source of keys, identifiers and jitter. Satisfies UniformRandomBitGenerator.
class Random {
 public:
  using result_type = uint64_t;

  virtual ~Random() = default;
  virtual void fill(MutableBytes output) = 0;

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()();

  Key generate_key();
  // Returns an integer in [0, bound). `bound` is positive.
  uint64_t draw_below(uint64_t bound);
  // Returns a duration in [low, high].
  Duration draw_duration(Duration low, Duration high);
};

// The kernel's generator. Thread-safe.
class SystemRandom final : public Random {
 public:
  SystemRandom();
  void fill(MutableBytes output) override;
};

// A reproducible generator for tests and simulation. Its output is no secret.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}
  void fill(MutableBytes output) override;

 private:
  std::mt19937_64 engine_;
};

}  // namespace listcast
