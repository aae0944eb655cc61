#include "lab/layout/cluster_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "emulation/fast_random.h"

namespace listcast::lab {
namespace {

// Loopback ports. The load generator binds ephemeral ports on every loopback address, and that
// range starts as low as 16384 on some systems.
constexpr uint16_t kClientPort = 11100;
constexpr uint16_t kPeerListenPort = 11200;
constexpr uint16_t kPeerAdvertisedPort = 11300;
constexpr uint16_t kAdminPort = 11400;
constexpr uint16_t kHttpPort = 11500;
constexpr uint16_t kFirstMappingPort = 11600;
constexpr size_t kMinGatewayMappingCount = 512;
// The lower ones belong to the participant's home link, media and kind of client.
constexpr uint64_t kGatewayRandomStream = 4;
// On one machine, each replica site gets one directory node per this many participants.
constexpr size_t kParticipantsPerDirectoryNode = 50000;

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns the number of their machines.
size_t add_servers(const Scenario& scenario, ClusterLayout& layout) {
  std::vector<NodeLayout> gateways;
  size_t first_machine = 0;
  for (size_t site = 0; site < scenario.sites.size(); ++site) {
    const Site& settings = scenario.sites[site];
    const auto create_node = [&](NodeRole role, size_t index, size_t site_machine) {
      return NodeLayout{fmt::format("{}-{}-{}", settings.name, get_name(role), index), role, site,
                        first_machine + site_machine, first_machine + site_machine};
    };
    const size_t relays_per_machine = settings.relays_per_machine.value_or(
        std::max<size_t>(scenario.environment.relays_per_machine, 1));
    for (size_t i = 0; i < settings.relay_count; ++i) {
      layout.nodes.push_back(create_node(NodeRole::kRelay, i, i / relays_per_machine));
    }
    size_t machine_count = divide_rounding_up(settings.relay_count, relays_per_machine);
    for (size_t i = 0; i < settings.gateway_count; ++i) {
      const size_t machine =
          settings.gateways_per_machine ? i / *settings.gateways_per_machine : machine_count;
      gateways.push_back(create_node(NodeRole::kGateway, i, machine));
      machine_count = std::max(machine_count, machine + 1);
    }
    first_machine += machine_count;
  }
  layout.relay_count = layout.nodes.size();
  layout.nodes.insert(layout.nodes.end(), gateways.begin(), gateways.end());
  layout.server_count = layout.nodes.size();
  return first_machine;
}

void add_directories(const Scenario& scenario, size_t participant_count, ClusterLayout& layout) {
  const Environment& environment = scenario.environment;
  const std::vector<size_t>& sites = scenario.replica_sites;
  const size_t skipped_count =
      environment.has_monitor_machine && environment.directory_machine_count > 1;
  const size_t machine_count =
      std::max<size_t>(environment.directory_machine_count, 1) - skipped_count;
  const size_t node_count =
      std::max(machine_count,
               sites.size() * divide_rounding_up(participant_count, kParticipantsPerDirectoryNode));
  std::vector<size_t> site_node_counts(scenario.sites.size());
  for (size_t i = 0; i < std::max(node_count, sites.size()); ++i) {
    const size_t site = sites[i % sites.size()];
    layout.nodes.push_back(
        {.name =
             fmt::format("{}-directory-{}", scenario.sites[site].name, site_node_counts[site]++),
         .role = NodeRole::kDirectory,
         .site = site,
         .machine = environment.relay_machine_count + skipped_count + i % machine_count});
  }
}

void check_machines(const Environment& environment, const Machines& machines,
                    size_t needed_relay_machine_count, bool has_gateways) {
  if (machines.hosts.size() != environment.machine_count ||
      machines.own_index >= machines.hosts.size()) {
    throw std::invalid_argument(fmt::format(
        "environment.machine_count is {}, but there are {} hosts and the machine index is {}",
        environment.machine_count, machines.hosts.size(), machines.own_index));
  }
  if (needed_relay_machine_count > environment.relay_machine_count) {
    throw std::invalid_argument(
        fmt::format("the sites need {} relay machines, but environment.relay_machine_count is {}{}",
                    needed_relay_machine_count, environment.relay_machine_count,
                    has_gateways ? "; it includes the machines of gateways" : ""));
  }
  if (environment.directory_machine_count == 0 ||
      environment.relay_machine_count + environment.directory_machine_count >=
          environment.machine_count) {
    throw std::invalid_argument(
        fmt::format("environment.machine_count {} leaves no directory or participant machine",
                    environment.machine_count));
  }
}

void assign_addresses(uint32_t loopback_block, ClusterLayout& layout) {
  const Machines& machines = layout.machines;
  std::vector<size_t> next_ports(machines.get_count(), machines.first_port);
  uint32_t loopback = loopback_block + 1;
  // Returns an address that other machines reach.
  const auto allocate_address = [&](size_t machine, uint16_t loopback_port, size_t port_count = 1) {
    if (!machines.is_distributed()) return SocketAddress::from_ipv4(loopback, loopback_port);
    if ((next_ports[machine] += port_count) > UINT16_MAX) {
      throw std::invalid_argument(
          fmt::format("the nodes of machine {} need more ports than --first-port {} leaves",
                      machine, machines.first_port));
    }
    return SocketAddress::from_ipv4(machines.hosts[machine], next_ports[machine] - port_count);
  };
  layout.monitor_address = allocate_address(layout.monitor_machine, kAdminPort);
  for (EndpointIndex index = 0; index < layout.nodes.size(); ++index) {
    NodeLayout& node = layout.nodes[index];
    ++loopback;
    if (!machines.is_distributed()) node.machine = 0;
    node.client_address = allocate_address(node.machine, kClientPort);
    node.admin_address = allocate_address(node.machine, kAdminPort);
    node.peer_tunnel_address = allocate_address(node.machine, 0);
    node.peer_listen_address = SocketAddress::from_ipv4(loopback, kPeerListenPort);
    node.peer_advertised_address = SocketAddress::from_ipv4(loopback, kPeerAdvertisedPort);
    if (node.role == NodeRole::kGateway) {
      node.http_address = allocate_address(node.machine, kHttpPort);
      node.first_mapping_address =
          allocate_address(node.machine, kFirstMappingPort, layout.gateway_mapping_count);
      layout.gateway_by_url[node.get_url()] = index;
    }
    layout.node_by_client_address[node.client_address] = index;
  }
}

}  // namespace

std::string get_name(NodeRole role) {
  return std::array{"relay", "gateway", "directory"}[static_cast<size_t>(role)];
}

std::optional<EndpointIndex> ClusterLayout::find_node(const SocketAddress& address) const {
  if (const auto node = node_by_client_address.find(address);
      node != node_by_client_address.end()) {
    return node->second;
  }
  for (EndpointIndex gateway = relay_count; gateway < server_count; ++gateway) {
    const SocketAddress& first = nodes[gateway].first_mapping_address;
    if (address >= first && address < first.with_port(first.port + gateway_mapping_count)) {
      return gateway;
    }
  }
  return {};
}

SocketAddress ClusterLayout::get_alias_address(EndpointIndex gateway, EndpointIndex node) const {
  return nodes[node].peer_listen_address.with_port(kFirstMappingPort + gateway_mapping_count +
                                                   gateway - relay_count);
}

std::vector<EndpointIndex> ClusterLayout::rank_gateways(const PlannedParticipant& plan) const {
  std::vector<EndpointIndex> gateways(server_count - relay_count);
  std::iota(gateways.begin(), gateways.end(), relay_count);
  std::ranges::shuffle(gateways, emulation::FastRandom(plan.seed, kGatewayRandomStream));
  std::ranges::stable_sort(gateways, {}, [&](EndpointIndex gateway) {
    const size_t site = nodes[gateway].site;
    return std::tuple(site != plan.site, site_delays[plan.site][site], site);
  });
  return gateways;
}

size_t count_local_nodes(const ClusterLayout& layout) {
  return std::ranges::count_if(layout.nodes,
                               [&](const NodeLayout& node) { return layout.is_local(node); });
}

ClusterLayout create_cluster_layout(const Scenario& scenario, const Machines& machines,
                                    uint32_t loopback_block, size_t participant_count) {
  const Environment& environment = scenario.environment;
  ClusterLayout layout{
      .machines = machines,
      .gateway_thread_count = environment.threads_per_gateway,
      .gateway_connection_count = environment.connections_per_gateway,
      .gateway_mapping_count =
          std::max(environment.connections_per_gateway.value_or(0), kMinGatewayMappingCount)};
  const size_t relay_machine_count = add_servers(scenario, layout);
  add_directories(scenario, participant_count, layout);
  if (machines.is_distributed()) {
    check_machines(environment, machines, relay_machine_count,
                   layout.server_count > layout.relay_count);
    layout.monitor_machine = environment.relay_machine_count;
    layout.first_participant_machine =
        environment.relay_machine_count + environment.directory_machine_count;
  }
  assign_addresses(loopback_block, layout);
  for (const std::vector<double>& delays_ms : scenario.inter_site_one_way_delay_ms) {
    std::vector<Duration>& delays = layout.site_delays.emplace_back();
    for (const double delay_ms : delays_ms) delays.push_back(from_seconds(delay_ms / 1000));
  }
  return layout;
}

}  // namespace listcast::lab
