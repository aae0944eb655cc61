// OpenSSL reads the real clock and its own random generator, so a seed could not be replayed.
// listcast-sim therefore links its own implementation of webrtc/dtls.h: a handshake of two round
// trips that exchanges the SRTP keys in the clear. SRTP itself is the product's.
#pragma once

#include "tests/sim/world.h"

namespace listcast::sim {

// While it exists, the handshakes on this thread use the clock and the random source of `world`.
class ScopedDtlsWorld {
 public:
  explicit ScopedDtlsWorld(World& world);
  ScopedDtlsWorld(const ScopedDtlsWorld&) = delete;
  ScopedDtlsWorld& operator=(const ScopedDtlsWorld&) = delete;
  ~ScopedDtlsWorld();
};

}  // namespace listcast::sim
