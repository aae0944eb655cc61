#pragma once

#include <cstdint>
#include <optional>

#include "io/udp_socket.h"

namespace listcast::lab {

// Reserves one of the 64 address blocks 127.64.0.0/16 to 127.127.0.0/16 against concurrent runs.
// The reservation is a bound socket, so it ends with the process.
class LoopbackBlock {
 public:
  // Throws std::runtime_error if every block is in use.
  LoopbackBlock();

  // In host byte order.
  uint32_t get_first_address() const { return first_address_; }

 private:
  uint32_t first_address_ = 0;
  std::optional<io::UdpSocket> reservation_;
};

}  // namespace listcast::lab
