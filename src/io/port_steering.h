#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "io/udp_socket.h"

namespace listcast::io {

// Maps a byte value to a socket of a shared port. Sockets are numbered in the order of binding.
using SteeringTable = std::array<uint8_t, 256>;

// Makes the kernel deliver each datagram for the shared port of `socket` to the socket that `table`
// gives for the payload byte at `offset`. A shorter datagram goes to socket 0. Returns false if the
// kernel refuses, in which case the previous table stays in effect.
bool steer_by_payload_byte(const UdpSocket& socket, size_t offset, const SteeringTable& table);

}  // namespace listcast::io
