#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"
#include "lab/scenario/workload.h"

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

// In the order of ClusterLayout::nodes.
enum class NodeRole : uint8_t { kRelay, kGateway, kDirectory };

// The subcommand of `listcast` that runs the node.
std::string get_name(NodeRole role);

struct NodeLayout {
  std::string name;
  NodeRole role = NodeRole::kRelay;
  size_t site = 0;
  // Into Machines::hosts.
  size_t machine = 0;
  // Relays and gateways with equal values fail together as one `relay_machine` target.
  size_t failure_domain = 0;
  // A gateway's is for WebRTC.
  SocketAddress client_address;
  SocketAddress admin_address;
  // Not of a gateway. The node binds the listen address. The proxy binds the other two.
  SocketAddress peer_listen_address;
  SocketAddress peer_advertised_address;
  SocketAddress peer_tunnel_address;
  // Only of a gateway. Others see its client sockets at gateway_mapping_count ports from the
  // second.
  SocketAddress http_address;
  SocketAddress first_mapping_address;

  std::string get_url() const { return "http://" + http_address.to_string(); }
};

// Where the nodes of a scenario run. Every machine derives the same names, machines and
// non-loopback addresses.
struct ClusterLayout {
  bool is_local(const NodeLayout& node) const { return node.machine == machines.own_index; }
  bool has_participants() const { return machines.own_index >= first_participant_machine; }
  EndpointIndex get_participant_endpoint(uint32_t participant) const {
    return nodes.size() + participant;
  }
  // Returns the node that has `address` as its client address, or as one of its mappings.
  std::optional<EndpointIndex> find_node(const SocketAddress& address) const;
  // Returns the address at which the proxy takes the datagrams of `gateway` for `node`.
  SocketAddress get_alias_address(EndpointIndex gateway, EndpointIndex node) const;
  // Returns the gateways by their distance from `plan`, and in a seeded order within a site.
  std::vector<EndpointIndex> rank_gateways(const PlannedParticipant& plan) const;

  Machines machines;
  // Relays come first, then gateways. A relay's identifier in the cluster file is its index plus 1.
  std::vector<NodeLayout> nodes;
  size_t relay_count = 0;
  // The relays and gateways, which carry the media.
  size_t server_count = 0;
  absl::flat_hash_map<SocketAddress, EndpointIndex> node_by_client_address;
  absl::flat_hash_map<std::string, EndpointIndex> gateway_by_url;
  // Absent: the gateway's defaults.
  std::optional<size_t> gateway_thread_count;
  std::optional<size_t> gateway_connection_count;
  // How many of a gateway's client sockets the proxy maps at a time.
  size_t gateway_mapping_count = 0;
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
