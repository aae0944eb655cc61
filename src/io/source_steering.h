#pragma once

#include <span>

#include "io/udp_socket.h"

namespace listcast::io {

// Makes the kernel deliver the datagrams for a shared port by their source address, with an eBPF
// map. One without a route reaches any of the sockets. Thread-safe.
class SourceSteering {
 public:
  // `sockets` are all those of one port. Throws std::system_error, for example without CAP_BPF.
  SourceSteering(std::span<const UdpSocket* const> sockets, size_t max_route_count);

  // Returns false if the kernel refuses, as it does beyond `max_route_count`.
  bool add_route(const SocketAddress& source, uint32_t socket_index) const;
  void remove_route(const SocketAddress& source) const;

 private:
  FileDescriptor routes_;
  FileDescriptor sockets_;
};

}  // namespace listcast::io
