// Tests whether a relay or a directory node is reachable, without a credential.
#pragma once

#include "link/handshake.h"

namespace listcast::tunnel {

// A node answers a datagram of an unknown session with a reset, and keeps no state for it.
inline Bytes make_ping(link::Channel channel, uint32_t session_id, size_t size) {
  Bytes ping(size);
  ByteWriter(ping).write(
      link::DataHeader{link::encode_first_byte(channel, link::DatagramType::kData), 0, session_id});
  return ping;
}

}  // namespace listcast::tunnel
