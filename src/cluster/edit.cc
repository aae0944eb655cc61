#include "cluster/edit.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/config_error.h"

namespace listcast::cluster {
namespace {

template <typename Node>
std::string find_unused_name(const std::vector<Node>& nodes, const std::string& prefix,
                             size_t index = 0) {
  std::set<std::string_view> names;
  for (const Node& node : nodes) {
    if (node.name.starts_with(prefix)) names.insert(node.name);
  }
  while (names.contains(prefix + std::to_string(index))) ++index;
  return prefix + std::to_string(index);
}

uint16_t convert_serial_to_id(uint32_t serial, uint16_t max_id) {
  return (serial - 1) % max_id + 1;
}

// Returns the first serial number above `last_serial` whose id is unused. Ids wrap after `max_id`.
template <typename Node>
uint32_t find_next_serial(const std::vector<Node>& nodes, uint32_t last_serial, uint16_t max_id) {
  std::vector<bool> is_used(size_t{UINT16_MAX} + 1);
  for (const Node& node : nodes) {
    is_used[static_cast<uint16_t>(node.id)] = true;
    last_serial = std::max<uint32_t>(last_serial, static_cast<uint16_t>(node.id));
  }
  for (uint32_t offset = 1; offset <= max_id; ++offset) {
    if (!is_used[convert_serial_to_id(last_serial + offset, max_id)]) return last_serial + offset;
  }
  throw ConfigError(fmt::format("the cluster already has the maximum of {} such nodes", max_id));
}

uint32_t allocate_relay_serial(ClusterConfig& config) {
  const uint32_t serial = find_next_serial(config.relays, config.revision, kMaxRelayId);
  // A serial number that wraps cannot be read from the id.
  if (serial > kMaxRelayId) config.revision = serial;
  return serial;
}

// Rosters, verdicts and histories may still name a removed relay. `revision` stays at or above its
// serial number, so the file needs no key that older clients would refuse.
void remove_relays(ClusterConfig& config, const auto& is_removed) {
  for (const RelayNode& relay : config.relays) {
    if (is_removed(relay))
      config.revision = std::max<uint32_t>(config.revision, to_integer(relay.id));
  }
  std::erase_if(config.relays, is_removed);
}

size_t count_nodes(const ClusterConfig& config) {
  return config.relays.size() + config.directories.size() + config.gateways.size() +
         config.monitors.size();
}

template <typename Node>
void assign_addresses(Node& node, NodeKind kind, size_t node_index,
                      const AddressAllocator& allocate_address) {
  const auto allocate_port = [&](PortKind port_kind) {
    return allocate_address({kind, node.name, node.site, node_index, port_kind});
  };
  node.client_address = allocate_port(PortKind::kClient);
  node.peer_address = allocate_port(PortKind::kPeer);
  node.admin_address = allocate_port(PortKind::kAdmin);
}

}  // namespace

RelayId allocate_relay_id(ClusterConfig& config) {
  return RelayId{convert_serial_to_id(allocate_relay_serial(config), kMaxRelayId)};
}

RelayNode& add_relay(ClusterConfig& config, const std::string& site,
                     const AddressAllocator& allocate_address) {
  const uint32_t serial = allocate_relay_serial(config);
  // Unless the serial numbers have a gap, no relay was ever removed.
  const size_t first_index = serial == config.relays.size() + 1 ? 0 : serial;
  RelayNode relay{find_unused_name(config.relays, site + "-relay-", first_index),
                  RelayId{convert_serial_to_id(serial, kMaxRelayId)}, site};
  assign_addresses(relay, NodeKind::kRelay, count_nodes(config), allocate_address);
  return config.relays.emplace_back(std::move(relay));
}

DirectoryNode& add_directory(ClusterConfig& config, const std::string& site,
                             const AddressAllocator& allocate_address) {
  const uint32_t serial = find_next_serial(config.directories, 0, UINT16_MAX);
  DirectoryNode node{find_unused_name(config.directories, site + "-directory-"),
                     convert_serial_to_id(serial, UINT16_MAX), site};
  assign_addresses(node, NodeKind::kDirectory, count_nodes(config), allocate_address);
  return config.directories.emplace_back(std::move(node));
}

GatewayNode& add_gateway(ClusterConfig& config, const std::string& site,
                         const AddressAllocator& allocate_address, uint16_t http_port) {
  const std::string name = find_unused_name(config.gateways, site + "-gateway-");
  const auto allocate_port = [&](PortKind port_kind) {
    NodeAddress address =
        allocate_address({NodeKind::kGateway, name, site, count_nodes(config), port_kind});
    if (port_kind == PortKind::kHttp && http_port != 0) {
      address.advertised.port = http_port;
      if (address.listen) address.listen->port = http_port;
    }
    return address;
  };
  return config.gateways.emplace_back(GatewayNode{name, site, allocate_port(PortKind::kClient),
                                                  allocate_port(PortKind::kHttp),
                                                  allocate_port(PortKind::kAdmin)});
}

MonitorNode& add_monitor(ClusterConfig& config, const AddressAllocator& allocate_address) {
  MonitorNode monitor{find_unused_name(config.monitors, "monitor-")};
  monitor.admin_address = allocate_address(
      {NodeKind::kMonitor, monitor.name, "", count_nodes(config), PortKind::kAdmin});
  return config.monitors.emplace_back(std::move(monitor));
}

void move_directory(DirectoryNode& node, const AddressAllocator& allocate_address) {
  assign_addresses(node, NodeKind::kDirectory, 0, allocate_address);
}

void remove_directory(ClusterConfig& config, const std::string& name) {
  DirectoryConfig& directory = config.directory;
  const auto node = std::ranges::find(config.directories, name, &DirectoryNode::name);
  if (node == config.directories.end())
    throw ConfigError(fmt::format("the cluster file has no directory node {:?}", name));
  if (directory.replica_count == 1)
    throw ConfigError("directory.replica_count is 1, so the node has the only copy of its calls");
  if (config.directories.size() <= directory.replica_count) {
    throw ConfigError(fmt::format(
        "directory.replica_count is {}, which needs all directory nodes; add one first, "
        "or replace the node with move-directory",
        directory.replica_count));
  }
  directory = {directory.shard_count,
               directory.replica_count,
               directory.generation + 1,
               0,
               name,
               node->site,
               directory.max_token_lifetime};
  config.directories.erase(node);
}

void set_replica_count(ClusterConfig& config, uint32_t replica_count) {
  DirectoryConfig& directory = config.directory;
  if (replica_count != 3 && replica_count != 5)
    throw ConfigError(fmt::format("the replica count can change to 3 or 5, not {}", replica_count));
  if (replica_count == directory.replica_count)
    throw ConfigError(fmt::format("directory.replica_count is already {}", replica_count));
  directory = {directory.shard_count,
               replica_count,
               directory.generation + 1,
               directory.replica_count,
               "",
               "",
               directory.max_token_lifetime};
}

void remove_relay(ClusterConfig& config, std::string_view name) {
  remove_relays(config, [&](const RelayNode& relay) { return relay.name == name; });
}

void remove_site(ClusterConfig& config, std::string_view name) {
  for (const DirectoryNode& node : config.directories) {
    if (node.site != name) continue;
    throw ConfigError(fmt::format("site {:?} has the directory node {}", name, node.name));
  }
  remove_relays(config, [&](const RelayNode& relay) { return relay.site == name; });
  std::erase_if(config.gateways, [&](const GatewayNode& node) { return node.site == name; });
  std::erase_if(config.sites, [&](const Site& site) { return site.name == name; });
}

}  // namespace listcast::cluster
