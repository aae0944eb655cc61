#pragma once

#include <functional>
#include <string>

#include "cluster/host.h"
#include "cluster/node_list.h"

namespace listcast::cluster {

inline constexpr uint16_t kDefaultFirstPort = 7000;

enum class NodeKind { kRelay, kDirectory, kMonitor, kGateway };

// One address that the generated cluster needs.
struct AddressRequest {
  NodeKind node_kind{};
  std::string node_name;
  // Empty for a monitor.
  std::string site;
  // Counts the nodes of all kinds, from 0.
  size_t node_index = 0;
  PortKind port_kind{};
};

using AddressAllocator = std::function<NodeAddress(const AddressRequest&)>;

// Gives node n the host `first_host` + n and the ports `first_port` (client), + 100 (peer) and
// + 200 (admin). Suits simulated networks and 127.0.0.0/8.
AddressAllocator make_host_per_node_allocator(uint32_t first_host,
                                              uint16_t first_port = kDefaultFirstPort);
// Gives every node `host`, with ports that are free on this machine and below the ephemeral range.
AddressAllocator make_free_port_allocator(const SocketAddress& host);

// Gives a node `host` and the lowest ports that `config` does not use there, from `first_port`
// (client), + 1000 (peer), + 2000 (admin) and + 3000 (HTTP), which a firewall can tell apart.
// The node binds the same ports of `host.listen`, if given.
AddressAllocator make_next_port_allocator(const ClusterConfig& config, const Host& host,
                                          uint16_t first_port = kDefaultFirstPort);

// Puts a new node behind 1:1 NAT if the nodes of `config` on its host are, or without any, those of
// its site, or without any, those of the cluster. It binds what they bind on the same host, and
// otherwise a wildcard, because its private address is unknown.
AddressAllocator inherit_listen_addresses(const ClusterConfig& config, AddressAllocator allocator);

}  // namespace listcast::cluster
