#include "base/random.h"

#include <sodium.h>

#include <algorithm>
#include <stdexcept>

namespace listcast {

uint64_t Random::operator()() {
  uint64_t value = 0;
  fill({reinterpret_cast<uint8_t*>(&value), sizeof(value)});
  return value;
}

Key Random::generate_key() {
  Key key;
  fill(key);
  return key;
}

uint64_t Random::draw_below(uint64_t bound) {
  return std::uniform_int_distribution<uint64_t>(0, bound - 1)(*this);
}

Duration Random::draw_duration(Duration low, Duration high) {
  return low + Duration(draw_below((high - low).count() + 1));
}

SystemRandom::SystemRandom() {
  if (sodium_init() < 0) throw std::runtime_error("sodium_init failed");
}

void SystemRandom::fill(MutableBytes output) {
  randombytes_buf(output.data(), output.size());
}

void SeededRandom::fill(MutableBytes output) {
  for (size_t offset = 0; offset < output.size(); offset += sizeof(uint64_t)) {
    const uint64_t value = engine_();
    std::memcpy(&output[offset], &value, std::min(sizeof(value), output.size() - offset));
  }
}

}  // namespace listcast
