#pragma once

#include <cstdint>

namespace listcast::gateway {

// What a connection's request is for, the most urgent first.
enum class RequestClass : uint8_t {
  // A running call's media depends on it.
  kResumption,
  kJoin,
  // The connection has yet to start its TLS handshake.
  kUnknown,
  kStandby,
};

}  // namespace listcast::gateway
