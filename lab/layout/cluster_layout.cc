#include "lab/layout/cluster_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace listcast::lab {
namespace {

// Loopback ports. The load generator binds ephemeral ports on every loopback address, and that
// range starts as low as 16384 on some systems.
constexpr uint16_t kClientPort = 11100;
constexpr uint16_t kPeerListenPort = 11200;
constexpr uint16_t kPeerAdvertisedPort = 11300;
constexpr uint16_t kAdminPort = 11400;
// On one machine, each replica site gets one directory node per this many participants.
constexpr size_t kParticipantsPerDirectoryNode = 50000;

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns the number of relay machines.
size_t add_relays(const Scenario& scenario, ClusterLayout& layout) {
  const size_t relays_per_machine = std::max<size_t>(scenario.environment.relays_per_machine, 1);
  size_t first_machine = 0;
  for (size_t site = 0; site < scenario.sites.size(); ++site) {
    for (size_t i = 0; i < scenario.sites[site].relay_count; ++i) {
      const size_t machine = first_machine + i / relays_per_machine;
      layout.nodes.push_back({.name = fmt::format("{}-relay-{}", scenario.sites[site].name, i),
                              .site = site,
                              .machine = machine,
                              .relay_machine = machine});
    }
    first_machine += divide_rounding_up(scenario.sites[site].relay_count, relays_per_machine);
  }
  layout.relay_count = layout.nodes.size();
  return first_machine;
}

void add_directories(const Scenario& scenario, size_t participant_count, ClusterLayout& layout) {
  const Environment& environment = scenario.environment;
  const std::vector<size_t>& sites = scenario.replica_sites;
  const size_t machine_count = std::max<size_t>(environment.directory_machine_count, 1);
  const size_t node_count =
      std::max(machine_count,
               sites.size() * divide_rounding_up(participant_count, kParticipantsPerDirectoryNode));
  std::vector<size_t> site_node_counts(scenario.sites.size());
  for (size_t i = 0; i < std::max(node_count, sites.size()); ++i) {
    const size_t site = sites[i % sites.size()];
    layout.nodes.push_back({.name = fmt::format("{}-directory-{}", scenario.sites[site].name,
                                                site_node_counts[site]++),
                            .is_relay = false,
                            .site = site,
                            .machine = environment.relay_machine_count + i % machine_count});
  }
}

void check_machines(const Environment& environment, const Machines& machines,
                    size_t needed_relay_machine_count) {
  if (machines.hosts.size() != environment.machine_count ||
      machines.own_index >= machines.hosts.size()) {
    throw std::invalid_argument(fmt::format(
        "environment.machine_count is {}, but there are {} hosts and the machine index is {}",
        environment.machine_count, machines.hosts.size(), machines.own_index));
  }
  if (needed_relay_machine_count > environment.relay_machine_count) {
    throw std::invalid_argument(
        fmt::format("the sites need {} relay machines, but environment.relay_machine_count is {}",
                    needed_relay_machine_count, environment.relay_machine_count));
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
  std::vector<uint16_t> next_ports(machines.get_count(), machines.first_port);
  uint32_t loopback = loopback_block + 1;
  // Returns an address that other machines reach.
  const auto allocate_address = [&](size_t machine, uint16_t loopback_port) {
    if (!machines.is_distributed()) return SocketAddress::from_ipv4(loopback, loopback_port);
    return SocketAddress::from_ipv4(machines.hosts[machine], next_ports[machine]++);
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
    layout.node_by_client_address[node.client_address] = index;
  }
}

}  // namespace

size_t count_local_nodes(const ClusterLayout& layout) {
  return std::ranges::count_if(layout.nodes,
                               [&](const NodeLayout& node) { return layout.is_local(node); });
}

ClusterLayout create_cluster_layout(const Scenario& scenario, const Machines& machines,
                                    uint32_t loopback_block, size_t participant_count) {
  ClusterLayout layout{.machines = machines};
  const size_t relay_machine_count = add_relays(scenario, layout);
  add_directories(scenario, participant_count, layout);
  if (machines.is_distributed()) {
    const Environment& environment = scenario.environment;
    check_machines(environment, machines, relay_machine_count);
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
