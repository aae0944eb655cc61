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
};

// Returns the directory nodes, relays, gateways and monitors, in that order.
std::vector<NodeSummary> list_nodes(const ClusterConfig& config);

}  // namespace listcast::cluster
