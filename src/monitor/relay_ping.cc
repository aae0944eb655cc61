#include "monitor/relay_ping.h"

#include <poll.h>

#include "io/udp_socket.h"
#include "link/format.h"

namespace listcast::monitor {

bool ping_relay(const SocketAddress& address) {
  constexpr int kAttemptCount = 5;
  constexpr int kAttemptTimeoutMs = 100;
  io::UdpSocket socket(io::get_wildcard_address(), {.buffer_size = 4096});
  // A relay answers a datagram for an unknown session with a reset.
  Bytes request(link::kDatagramOverhead);
  ByteWriter(request).write(
      link::DataHeader{link::encode_first_byte(link::Channel::kMedia, link::DatagramType::kData)});
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    socket.send_datagram(address, request);
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    if (poll(&descriptor, 1, kAttemptTimeoutMs) > 0 && !socket.receive_batch().empty()) return true;
  }
  return false;
}

}  // namespace listcast::monitor
