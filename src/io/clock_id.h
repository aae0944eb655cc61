#pragma once

#include <cstdint>

namespace listcast::io {

// Returns the same value in all processes whose read_clock() values are comparable: those of one
// boot of one machine, in one time namespace. Without /proc it is unique to the process.
uint64_t read_clock_id();

}  // namespace listcast::io
