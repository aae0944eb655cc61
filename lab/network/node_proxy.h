#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "lab/layout/cluster_layout.h"
#include "lab/network/gateway_nat.h"

namespace listcast::lab {

// Emulates the links between nodes. It binds every node's advertised peer address, and forwards to
// the listen address from the sender's advertised address, so nodes cannot tell that it exists.
// A datagram for another machine also crosses that machine's proxy, between two tunnel addresses.
// Both directions of a gateway's links are emulated on its own machine, by a GatewayNat.
class NodeProxy {
 public:
  NodeProxy(Platform& platform, const ClusterLayout& layout, size_t thread_count, uint64_t seed);
  ~NodeProxy();

  std::vector<EmulatorThread*> list_threads() const;
  // Apart from gap_count, counts only on the machine that emulates the link.
  const LinkCounters& get_counters(EndpointIndex source, EndpointIndex destination) const {
    return links_.get_counters(links_.get_link_index(source, destination));
  }

 private:
  class Worker;

  // The peer port of one node.
  struct Port {
    EndpointIndex node = 0;
    bool is_local = false;
    SocketAddress listen_address;
    SocketAddress advertised_address;
    SocketAddress tunnel_address;
    int advertised_descriptor = -1;
    int tunnel_descriptor = -1;
  };

  void forward_datagram(Worker& thread, const ReceivedDatagram& received);

  std::vector<Port> ports_;
  absl::flat_hash_map<SocketAddress, uint32_t> port_by_source_;
  NodeLinks links_;
  GatewaysByPort gateways_by_port_;
  // By node. Null for all but the gateways of this machine.
  std::vector<std::unique_ptr<GatewayNat>> gateway_nats_;
  std::vector<std::unique_ptr<EmulatorThread>> threads_;
};

}  // namespace listcast::lab
