#include "lab/nodes/cluster_generation.h"

#include <algorithm>
#include <stdexcept>

namespace listcast::lab {
namespace {

cluster::NodeAddress get_address(const ClusterLayout& layout,
                                 const cluster::AddressRequest& request) {
  if (request.node_kind == cluster::NodeKind::kMonitor) return {layout.monitor_address};
  const auto node = std::ranges::find(layout.nodes, request.node_name, &NodeLayout::name);
  if (node == layout.nodes.end()) {
    throw std::logic_error("the layout has no node named " + request.node_name);
  }
  if (request.port_kind == cluster::PortKind::kClient) return {node->client_address};
  if (request.port_kind == cluster::PortKind::kAdmin) return {node->admin_address};
  if (request.port_kind == cluster::PortKind::kHttp) return {node->http_address};
  return {node->peer_advertised_address, node->peer_listen_address};
}

// Names only the machines that have several nodes, so other scenarios also run release 0.5.0.
void name_machines(const ClusterLayout& layout, cluster::ClusterConfig& config) {
  const std::span servers(layout.nodes.data(), layout.server_count);
  const auto name_machine = [&](auto& node) {
    const size_t domain = std::ranges::find(servers, node.name, &NodeLayout::name)->failure_domain;
    if (std::ranges::count(servers, domain, &NodeLayout::failure_domain) > 1)
      node.machine = "machine-" + std::to_string(domain);
  };
  std::ranges::for_each(config.relays, name_machine);
  std::ranges::for_each(config.gateways, name_machine);
}

}  // namespace

cluster::GeneratedCluster generate_lab_cluster(const Scenario& scenario,
                                               const ClusterLayout& layout,
                                               const cluster::RelayConfig& relay_config,
                                               Random& random) {
  cluster::ClusterSpec spec{.name = "lab", .monitor_count = 1, .relay = relay_config};
  spec.directory.replica_count = scenario.replica_sites.size();
  for (const Site& site : scenario.sites) {
    spec.sites.push_back({site.name, site.region, static_cast<uint32_t>(site.relay_count), 0,
                          static_cast<uint32_t>(site.gateway_count)});
  }
  for (const NodeLayout& node : layout.nodes)
    spec.sites[node.site].directory_count += node.role == NodeRole::kDirectory;
  cluster::GeneratedCluster cluster = cluster::generate_cluster(
      spec, [&](const cluster::AddressRequest& request) { return get_address(layout, request); },
      random);
  name_machines(layout, cluster.config);
  return cluster;
}

cluster::ClusterConfig create_gateway_view(cluster::ClusterConfig config,
                                           const ClusterLayout& layout, EndpointIndex gateway) {
  const auto use_alias = [&](auto& node) {
    node.client_address = {layout.get_alias_address(
        gateway, layout.node_by_client_address.at(node.client_address.advertised))};
  };
  std::ranges::for_each(config.relays, use_alias);
  std::ranges::for_each(config.directories, use_alias);
  return config;
}

}  // namespace listcast::lab
