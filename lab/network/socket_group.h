#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/time.h"
#include "io/udp_socket.h"

namespace listcast::lab {

struct ReceivedDatagram {
  // The value given to open_socket.
  uint32_t socket_tag = 0;
  SocketAddress source;
  SocketAddress destination;
  // When the kernel queued it, so that polling adds no delay to an emulated link.
  TimePoint arrival_time;
  ByteView bytes;
};

struct OpenSocket {
  int descriptor = -1;
  uint16_t port = 0;
};

// The IPv4 UDP sockets that one thread polls. Nothing ever blocks on them, so a node that sends to
// them does not pay for waking a thread.
class SocketGroup {
 public:
  using Handler = std::function<void(const ReceivedDatagram&)>;

  explicit SocketGroup(bool uses_gro);
  ~SocketGroup();

  // The address 0.0.0.0 serves every loopback address, and only the loopback interface. Port 0
  // selects a free port. Throws std::system_error.
  OpenSocket open_socket(const SocketAddress& address, uint32_t tag);

  // Calls `handle_datagram` for waiting datagrams. Returns false if it left some unread.
  bool poll_sockets(const Handler& handle_datagram);

  // Returns how many datagrams the kernel has dropped because a receive buffer was full.
  uint64_t read_overflow_count() const;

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
  std::vector<Socket> sockets_;
  io::FileDescriptor epoll_;
  // How many of sockets_ are registered with epoll_.
  size_t registered_count_ = 0;
  std::unique_ptr<ReceiveBuffers> buffers_;
};

}  // namespace listcast::lab
