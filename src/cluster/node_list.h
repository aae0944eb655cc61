#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_config.h"
#include "cluster/key_roles.h"

namespace listcast::cluster {

// What all nodes have in common.
struct NodeSummary {
  // "relay", "directory", "gateway" or "monitor", which is also the command that runs the node.
  std::string kind;
  KeyRole key_role{};
  std::string name;
  std::string site;
  SocketAddress admin_address;
  SocketAddress admin_listen_address;
};

// Returns the directory nodes, relays, gateways and monitors, in that order.
std::vector<NodeSummary> list_nodes(const ClusterConfig& config);

enum class PortKind { kClient, kPeer, kAdmin, kHttp };

struct NodePort {
  std::string node_name;
  // Empty for a monitor.
  std::string site;
  // A gateway's media port is its client port.
  PortKind kind{};
  NodeAddress address;
};

// Returns every address of every node.
std::vector<NodePort> list_ports(const ClusterConfig& config);

}  // namespace listcast::cluster
