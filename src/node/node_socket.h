#pragma once

#include "cluster/cluster_config.h"
#include "io/udp_socket.h"

namespace listcast::node {

// Throws std::system_error.
inline io::UdpSocket bind_node_socket(const cluster::NodeAddress& address,
                                      io::UdpSocketOptions options) {
  options.advertised_address = address.advertised;
  return io::UdpSocket(address.get_listen_address(), options);
}

}  // namespace listcast::node
