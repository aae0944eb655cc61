#include "cluster/node_list.h"

namespace listcast::cluster {

std::vector<NodeSummary> list_nodes(const ClusterConfig& config) {
  std::vector<NodeSummary> nodes;
  nodes.reserve(config.directories.size() + config.relays.size() + config.gateways.size() +
                config.monitors.size());
  const auto add_node = [&](const char* kind, KeyRole role, const auto& node, std::string site) {
    nodes.push_back({kind, role, node.name, std::move(site), node.admin_address.advertised,
                     node.admin_address.get_listen_address()});
  };
  for (const DirectoryNode& node : config.directories) {
    add_node("directory", KeyRole::kDirectory, node, node.site);
  }
  for (const RelayNode& node : config.relays) add_node("relay", KeyRole::kRelay, node, node.site);
  for (const GatewayNode& node : config.gateways) {
    add_node("gateway", KeyRole::kGateway, node, node.site);
  }
  for (const MonitorNode& node : config.monitors) add_node("monitor", KeyRole::kMonitor, node, "");
  return nodes;
}

std::vector<NodePort> list_ports(const ClusterConfig& config) {
  std::vector<NodePort> ports;
  const auto add_node = [&](const auto& node) {
    ports.push_back({node.name, node.site, PortKind::kClient, node.client_address});
    ports.push_back({node.name, node.site, PortKind::kPeer, node.peer_address});
    ports.push_back({node.name, node.site, PortKind::kAdmin, node.admin_address});
  };
  for (const RelayNode& relay : config.relays) add_node(relay);
  for (const DirectoryNode& node : config.directories) add_node(node);
  for (const GatewayNode& node : config.gateways) {
    ports.push_back({node.name, node.site, PortKind::kClient, node.media_address});
    ports.push_back({node.name, node.site, PortKind::kHttp, node.http_address});
    ports.push_back({node.name, node.site, PortKind::kAdmin, node.admin_address});
  }
  for (const MonitorNode& node : config.monitors) {
    ports.push_back({node.name, "", PortKind::kAdmin, node.admin_address});
  }
  return ports;
}

}  // namespace listcast::cluster
