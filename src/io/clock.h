#pragma once

#include "base/time.h"

namespace listcast::io {

inline TimePoint read_clock() {
  return std::chrono::steady_clock::now();
}

inline WallTime read_wall_clock() {
  return std::chrono::system_clock::now();
}

}  // namespace listcast::io
