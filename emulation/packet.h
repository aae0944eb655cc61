#pragma once

#include "base/bytes.h"
#include "base/socket_address.h"

namespace listcast::emulation {

// Of IPv4. Rates, queue limits and the MTU count these bytes too.
inline constexpr size_t kIpAndUdpHeaderSize = 28;

// One UDP datagram.
struct Packet {
  size_t get_wire_size() const { return bytes.size() + kIpAndUdpHeaderSize; }

  SocketAddress source;
  SocketAddress destination;
  // Valid only during the call that receives the packet.
  ByteView bytes;
  // For the caller's use. The link does not read it.
  uint64_t tag = 0;
};

}  // namespace listcast::emulation
