#pragma once

#include <cstdint>

namespace listcast::io {

// Returns how many UDP datagrams of either IP version the calling thread's network namespace has
// dropped for a wrong checksum.
uint64_t read_udp_checksum_error_count();

}  // namespace listcast::io
