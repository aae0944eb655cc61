#pragma once

#include <cstdint>

namespace listcast::bench {

// Janus offers no ICE candidate on a loopback interface, so the namespace also has this one.
// Traffic to its address still passes through the loopback interface.
inline constexpr const char* kPrivateInterface = "bench0";
// Its address, 192.0.2.1. Janus reaches no other, so the participants bind it too.
inline constexpr uint32_t kPrivateAddress = 0xc0000201;

// Moves the calling thread, and what it starts later, to a new network namespace with an MTU of
// 1,500 bytes.
void enter_private_network();

}  // namespace listcast::bench
