#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

// Identifies one end of an emulated path: first the nodes, then the participants.
using EndpointIndex = uint32_t;

// The machines that run one scenario together.
struct Machines {
  // The IPv4 address of each machine. Empty: this machine runs everything on loopback.
  std::vector<uint32_t> hosts;
  size_t own_index = 0;
  // Each host uses the UDP and TCP ports from here upwards.
  uint16_t first_port = 3000;

  bool is_distributed() const { return !hosts.empty(); }
  size_t get_count() const { return is_distributed() ? hosts.size() : 1; }
};

struct NodeLayout {
  std::string name;
  bool is_relay = true;
  size_t site = 0;
  size_t machine = 0;
  // Relays with equal values form one `relay_machine` target.
  size_t relay_machine = 0;
  SocketAddress client_address;
  SocketAddress admin_address;
  // The node binds the listen address. The proxy binds the other two.
  SocketAddress peer_listen_address;
  SocketAddress peer_advertised_address;
  SocketAddress peer_tunnel_address;
};

// Where the nodes of a scenario run. Every machine derives the same names, machines and
// non-loopback addresses.
struct ClusterLayout {
  bool is_local(const NodeLayout& node) const { return node.machine == machines.own_index; }
  EndpointIndex get_participant_endpoint(uint32_t participant) const {
    return nodes.size() + participant;
  }

  Machines machines;
  // Relays come first. A relay's identifier in the cluster file is its index plus 1.
  std::vector<NodeLayout> nodes;
  size_t relay_count = 0;
  absl::flat_hash_map<SocketAddress, EndpointIndex> node_by_client_address;
  size_t monitor_machine = 0;
  SocketAddress monitor_address;
  size_t first_participant_machine = 0;
  // One-way delays, [source site][destination site].
  std::vector<std::vector<Duration>> site_delays;
};

size_t count_local_nodes(const ClusterLayout& layout);
// Whether this machine runs so many nodes that their idle load shapes the division of its CPUs.
inline bool has_many_nodes(const ClusterLayout& layout) {
  return count_local_nodes(layout) >= 100;
}

// `loopback_block` is the first address of a reserved /16 block. Throws std::invalid_argument if
// `machines` or the sites do not match the scenario's `environment`.
ClusterLayout create_cluster_layout(const Scenario& scenario, const Machines& machines,
                                    uint32_t loopback_block, size_t participant_count);

}  // namespace listcast::lab
