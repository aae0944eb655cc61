#include "tests/sim/scenario/simulated_cluster.h"

#include "cluster/key_roles.h"
#include "lab/nodes/cluster_generation.h"
#include "membership/placement.h"
#include "tests/sim/cluster.h"

namespace listcast::sim {
namespace {

constexpr Duration kReadRetryInterval = 1s;

// A simulated process binds its advertised ports, but here the lab's proxy has bound that of peers.
template <typename NodeConfig>
NodeConfig use_listen_address(NodeConfig node) {
  node.peer_address.advertised = node.peer_address.get_listen_address();
  return node;
}

}  // namespace

SimulatedCluster::SimulatedCluster(World& world, SimulatedPlatform& platform,
                                   const lab::ClusterLayout& layout,
                                   const cluster::GeneratedCluster& cluster,
                                   const std::vector<double>& relay_core_counts)
    : world_(world),
      platform_(platform),
      config_(std::make_shared<const cluster::ClusterConfig>(cluster.config)),
      nodes_(layout.nodes.size()) {
  const auto start_node = [&](auto& nodes, const auto& config, auto... arguments) {
    const SocketAddress& address = config.client_address.advertised;
    const lab::EndpointIndex index = layout.node_by_client_address.at(address);
    auto& node = nodes.emplace_back(world, platform, use_listen_address(config),
                                    layout.nodes[index].site, arguments...);
    platform.set_host_address(node.process, address.get_ipv4());
    node.start_process();
    nodes_[index] = &node;
  };
  const auto topology = std::make_shared<const topology::Topology>(cluster.config);
  for (const cluster::RelayNode& node : config_->relays) {
    start_node(relays_, node, relay::RelayConfig{topology, cluster.keys});
    relays_.back().set_machine_core_count(relay_core_counts[relays_.back().process.get_site()]);
  }
  for (const cluster::DirectoryNode& node : config_->directories) {
    start_node(replicas_, node, directory::ReplicaOptions{config_, cluster.keys, node.name},
               DiskDefect::kNone);
  }
  for (const cluster::GatewayNode& node : config_->gateways) {
    const SocketAddress& address = node.media_address.advertised;
    const lab::EndpointIndex index = layout.node_by_client_address.at(address);
    const auto config = std::make_shared<gateway::GatewayConfig>(gateway::GatewayConfig{
        std::make_shared<const topology::Topology>(
            lab::create_gateway_view(cluster.config, layout, index)),
        cluster::select_keys(cluster.keys, cluster::KeyRole::kGateway), node});
    auto& gateway = gateways_.emplace_back(world, platform, config, layout.nodes[index].site);
    platform.set_host_address(gateway.process, address.get_ipv4());
    platform.add_websocket_server(layout.nodes[index].get_url(), gateway.process);
    gateway.start_process();
    nodes_[index] = &gateway;
  }
}

void SimulatedCluster::schedule_relay_cpu_rates(
    TimePoint origin, const std::vector<SharedNetwork::RateChange>& changes) {
  if (changes.empty()) return;
  constexpr Duration kDuration = SharedNetwork::kMeasurementDuration;
  const Duration origin_delay = origin - platform_.read_clock();
  const Duration start_delay = origin_delay + from_seconds(changes.front().first);
  world_.schedule_after(start_delay - kDuration, [=, this] {
    for (const SimulatedRelay& relay : relays_) {
      world_.schedule_after(kDuration - 1ns, [=, this, &process = relay.process,
                                              start_cpu_time = relay.process.get_cpu_time()] {
        steady_core_count_ =
            std::max(steady_core_count_,
                     to_seconds(process.get_cpu_time() - start_cpu_time) / to_seconds(kDuration));
      });
    }
  });
  for (const auto& [time_s, multiple] : changes) {
    world_.schedule_after(origin_delay + from_seconds(time_s), [this, rate_multiple = multiple] {
      for (SimulatedRelay& relay : relays_)
        relay.set_machine_core_count(rate_multiple * steady_core_count_);
    });
  }
}

std::optional<std::string> SimulatedCluster::find_unready_node() {
  for (const SimulatedReplica& replica : replicas_) {
    if (!replica.process.is_recovered()) return replica.process.get_name();
  }
  return {};
}

std::vector<uint64_t> SimulatedCluster::read_server_drop_counts() const {
  std::vector<uint64_t> counts;
  counts.reserve(relays_.size() + gateways_.size());
  for (const SimulatedRelay& relay : relays_) counts.push_back(relay.process.get_overflow_count());
  counts.resize(relays_.size() + gateways_.size());
  return counts;
}

std::optional<uint64_t> SimulatedCluster::fetch_discard_count(lab::EndpointIndex relay) const {
  return relays_[relay].process.get_shed_count();
}

std::optional<std::vector<telemetry::PublishedVerdict>> SimulatedCluster::fetch_verdicts() const {
  std::vector<telemetry::PublishedVerdict> verdicts;
  const auto add_verdicts = [&](const auto& node) {
    if (node.process.is_running())
      std::ranges::move(node.process.list_verdicts(), std::back_inserter(verdicts));
  };
  std::ranges::for_each(relays_, add_verdicts);
  std::ranges::for_each(gateways_, add_verdicts);
  return verdicts;
}

std::vector<history::FinalCall> SimulatedCluster::read_final_calls(
    const std::vector<const lab::PlannedCall*>& calls, TimePoint deadline) {
  for (size_t attempt = 0; final_calls_.size() < calls.size() && platform_.read_clock() < deadline;
       ++attempt) {
    for (const lab::PlannedCall* call : calls) {
      const auto nodes = membership::get_call_nodes(*config_, call->name);
      replicas_[nodes[attempt % nodes.size()]].process.submit_admin_request(
          {directory::AdminRequest::Action::kShow, call->name},
          [this, index = call->index](const directory::AdminResult& result) {
            if (const auto roster = convert_roster(result)) {
              final_calls_[index] = {index, roster->call_id, roster->version, roster->members};
            }
          });
    }
    platform_.sleep_until(platform_.read_clock() + kReadRetryInterval);
  }
  std::vector<history::FinalCall> records;
  records.reserve(final_calls_.size());
  for (const auto& [index, record] : final_calls_) records.push_back(record);
  return records;
}

}  // namespace listcast::sim
