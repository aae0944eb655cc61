#pragma once

#include <optional>

#include "io/udp_socket.h"

namespace listcast::node {

// Sends a directory node's queries to relays. They leave from its client address, unless the relay
// has the other IP version.
class RelayQuerySink final : public DatagramSink {
 public:
  RelayQuerySink(io::UdpSocket& client_socket, const SocketAddress& client_address)
      : client_socket_(client_socket), is_client_ipv4_(client_address.is_ipv4()) {}

  // Must precede the first query to `address`. Returns the socket that it has opened, or null.
  // Throws std::system_error.
  io::UdpSocket* add_relay(const SocketAddress& address) {
    if (address.is_ipv4() == is_client_ipv4_ || wildcard_socket_) return nullptr;
    return &wildcard_socket_.emplace(io::get_wildcard_address());
  }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    (wildcard_socket_ && destination.is_ipv4() != is_client_ipv4_ ? *wildcard_socket_
                                                                  : client_socket_)
        .send_datagram_batch(destination, batch, datagram_size);
  }

 private:
  io::UdpSocket& client_socket_;
  const bool is_client_ipv4_;
  std::optional<io::UdpSocket> wildcard_socket_;
};

}  // namespace listcast::node
