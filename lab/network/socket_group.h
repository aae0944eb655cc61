#pragma once

#include <deque>

#include "io/udp_socket.h"
#include "lab/network/platform.h"

namespace listcast::lab {

// Kernel sockets. Nothing ever blocks on them, so a node that sends to them does not pay for waking
// a thread.
class SocketGroup final : public Sockets {
 public:
  explicit SocketGroup(bool uses_gro);
  ~SocketGroup() override;

  OpenSocket open_socket(const SocketAddress& address, uint32_t tag) override;
  bool poll_sockets(const Handler& handle_datagram) override;
  void send_datagrams(std::span<Datagram* const> datagrams,
                      EmulatorStatistics& statistics) override;
  uint64_t read_overflow_count() const override;

 private:
  struct Socket {
    std::unique_ptr<io::UdpSocket> owner;
    int descriptor = -1;
    uint16_t port = 0;
    uint32_t tag = 0;
  };
  struct ReceiveBuffers;

  bool read_socket(const Socket& socket, const Handler& handle_datagram);

  bool uses_gro_;
  // A handler may open sockets, which must not move the one that is being read.
  std::deque<Socket> sockets_;
  io::FileDescriptor epoll_;
  // How many of sockets_ are registered with epoll_.
  size_t registered_count_ = 0;
  std::unique_ptr<ReceiveBuffers> buffers_;
};

}  // namespace listcast::lab
