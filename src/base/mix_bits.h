#pragma once

#include <cstdint>

namespace listcast {

// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit. Shard
// placement depends on its exact values.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace listcast
