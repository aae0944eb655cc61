#pragma once

#include <chrono>
#include <cstdint>

namespace listcast {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic time. Every timer uses it.
using TimePoint = std::chrono::steady_clock::time_point;
// Wall-clock time. Only token and ticket expiry and operator-facing timestamps use it.
using WallTime = std::chrono::system_clock::time_point;

// The deadline of a component that has nothing scheduled.
inline constexpr TimePoint kNever = TimePoint::max();

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr int64_t to_microseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace listcast
