#include "cluster/node_list.h"

namespace listcast::cluster {

std::vector<NodeSummary> list_nodes(const ClusterConfig& config) {
  std::vector<NodeSummary> nodes;
  nodes.reserve(config.directories.size() + config.relays.size() + config.gateways.size() +
                config.monitors.size());
  for (const DirectoryNode& node : config.directories) {
    nodes.push_back(
        {"directory", KeyRole::kDirectory, node.name, node.site, node.admin_address.advertised});
  }
  for (const RelayNode& node : config.relays) {
    nodes.push_back(
        {"relay", KeyRole::kRelay, node.name, node.site, node.admin_address.advertised});
  }
  for (const GatewayNode& node : config.gateways) {
    nodes.push_back(
        {"gateway", KeyRole::kGateway, node.name, node.site, node.admin_address.advertised});
  }
  for (const MonitorNode& node : config.monitors) {
    nodes.push_back({"monitor", KeyRole::kMonitor, node.name, "", node.admin_address.advertised});
  }
  return nodes;
}

}  // namespace listcast::cluster
