#pragma once

#include <ctime>

#include "base/time.h"

namespace listcast::io {

inline TimePoint read_clock() {
  return std::chrono::steady_clock::now();
}

inline WallTime read_wall_clock() {
  return std::chrono::system_clock::now();
}

// The time for which the calling thread has run. It excludes waiting for a CPU.
inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace listcast::io
