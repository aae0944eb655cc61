#pragma once

#include <cstdint>

#include "base/time.h"

namespace listcast::gateway {

// What a connection's request is for, the most urgent first.
enum class RequestClass : uint8_t {
  // A running call's media depends on it.
  kResumption,
  kJoin,
  kStandby,
};

// Returns for how long a job of `request_class` lets the later jobs of resumptions pass. The bound
// keeps any class from starving.
constexpr Duration get_yield_duration(RequestClass request_class) {
  constexpr Duration kDurations[] = {0ms, 500ms, 1s};
  return kDurations[static_cast<uint8_t>(request_class)];
}

}  // namespace listcast::gateway
