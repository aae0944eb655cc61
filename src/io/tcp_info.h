#pragma once

#include <chrono>
#include <cstdint>

namespace listcast::io {

// Returns how long ago the kernel last received data on a TCP socket, read or not.
std::chrono::milliseconds read_input_age(int descriptor);
// Returns how many bytes the kernel has received on a TCP socket, read or not. 0 if it is closed.
uint64_t read_received_size(int descriptor);
// Returns the shortest round trip that the kernel has measured on a TCP socket, or else 0.
std::chrono::microseconds read_min_round_trip_time(int descriptor);

}  // namespace listcast::io
