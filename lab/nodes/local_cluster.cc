#include "lab/nodes/local_cluster.h"

#include <nlohmann/json.hpp>

#include "cluster/cluster_file.h"
#include "cluster/keys_file.h"
#include "cluster/unused_keys.h"
#include "lab/nodes/cluster_generation.h"
#include "lab/nodes/gateway_hops.h"
#include "lab/nodes/socket_drops.h"

namespace listcast::lab {
namespace {

// With equal shares, hundreds of relays would starve the few directory nodes and the timeline.
constexpr int kRelayNiceIncrement = 3;

std::vector<std::string> list_gateway_arguments(const ClusterLayout& layout) {
  std::vector<std::string> arguments;
  if (const auto count = layout.gateway_thread_count)
    arguments.push_back("--threads=" + std::to_string(*count));
  if (const auto count = layout.gateway_connection_count)
    arguments.push_back("--max-connections=" + std::to_string(*count));
  return arguments;
}

// No call needs the monitor.
std::vector<cluster::NodeSummary> list_serving_nodes(const cluster::ClusterConfig& config) {
  std::vector<cluster::NodeSummary> nodes = cluster::list_nodes(config);
  std::erase_if(nodes, [](const auto& node) { return node.kind == "monitor"; });
  return nodes;
}

}  // namespace

LocalCluster::LocalCluster(const ClusterLayout& layout, const cluster::GeneratedCluster& cluster,
                           const std::filesystem::path& program,
                           const std::filesystem::path& output_directory,
                           bool tracks_unsynced_writes, const NodeCpus& cpus)
    : layout_(layout),
      config_(cluster.config),
      admin_token_(cluster.keys.admin.front()),
      processes_(layout.nodes.size() + 1),
      startup_(list_serving_nodes(cluster.config), admin_token_,
               cluster::compute_unused_key_proof(cluster.keys)) {
  const std::filesystem::path node_directory = output_directory / "nodes";
  const NodeSettings settings{{program, node_directory / "cluster.toml",
                               node_directory / "keys.toml", output_directory / "logs"},
                              node_directory,

                              tracks_unsynced_writes,
                              cpus.shared,
                              has_many_nodes(layout) ? kRelayNiceIncrement : 0,
                              list_gateway_arguments(layout)};
  cluster::save_cluster_config(settings.paths.cluster_file, cluster.config);
  cluster::save_cluster_keys(settings.paths.keys_file, cluster.keys);
  for (EndpointIndex index = 0; index < layout.nodes.size(); ++index) {
    const NodeLayout& node = layout.nodes[index];
    if (!layout.is_local(node)) continue;
    NodeSettings node_settings = settings;
    if (cpus.dedicated.contains(index)) node_settings.cpus = cpus.dedicated.at(index);
    if (node.role == NodeRole::kDirectory && !cpus.background.empty()) {
      node_settings.cpus = cpus.background;
      node_settings.has_idle_priority = true;
    }
    if (node.role == NodeRole::kGateway) {
      node_settings.paths.cluster_file = node_directory / (node.name + ".toml");
      cluster::save_cluster_config(node_settings.paths.cluster_file,
                                   create_gateway_view(cluster.config, layout, index));
    }
    processes_[index] =
        std::make_unique<NodeProcess>(node_settings, get_name(node.role), node.name);
  }
  if (layout.monitor_machine == layout.machines.own_index) {
    processes_.back() =
        std::make_unique<NodeProcess>(settings, "monitor", cluster.config.monitors.front().name);
  }
  for (const auto& process : processes_) {
    if (process) process->start_process();
  }
}

LocalCluster::~LocalCluster() {
  for (const auto& process : processes_) {
    if (process) process->begin_kill();
  }
}

admin::AdminClient LocalCluster::create_admin_client(const SocketAddress& address) const {
  return {address.get_host(), address.port, admin_token_};
}

bool LocalCluster::is_node_ready(EndpointIndex node) const {
  return create_admin_client(layout_.nodes[node].admin_address).is_ready();
}

std::optional<std::string> LocalCluster::fetch_call_history(const std::string& call_name) const {
  try {
    return create_admin_client(layout_.monitor_address)
        .send_request(admin::Method::kGet, "/v1/history", {{"call", call_name}})
        .body;
  } catch (const admin::HttpError&) {
    return {};
  }
}

std::optional<std::vector<telemetry::PublishedVerdict>> LocalCluster::fetch_verdicts() const {
  try {
    return convert_verdicts(create_admin_client(layout_.monitor_address).get_json("/v1/verdicts"));
  } catch (const admin::HttpError&) {
    return {};
  }
}

std::vector<uint64_t> LocalCluster::read_server_drop_counts() const {
  std::vector<uint64_t> totals(layout_.server_count);
  // A participant machine's table has thousands of sockets, and none of a server.
  if (count_local_nodes(layout_) == 0) return totals;
  const auto drop_counts = read_socket_drop_counts();
  for (EndpointIndex server = 0; server < layout_.server_count; ++server) {
    const NodeLayout& node = layout_.nodes[server];
    if (!layout_.is_local(node)) continue;
    for (const SocketAddress& address : {node.client_address, node.peer_listen_address}) {
      const auto entry = drop_counts.find(address);
      if (entry != drop_counts.end()) totals[server] += entry->second;
    }
  }
  return totals;
}

std::optional<uint64_t> LocalCluster::fetch_discard_count(EndpointIndex relay) const {
  try {
    const nlohmann::json drops = create_admin_client(layout_.nodes[relay].admin_address)
                                     .get_json("/v1/status", {{"links", "0"}})
                                     .at("drops");
    return drops.at("overload").get<uint64_t>() + drops.at("expired").get<uint64_t>();
  } catch (const admin::HttpError&) {
    return {};
  }
}

std::vector<std::string> LocalCluster::detect_crashes() {
  std::vector<std::string> descriptions;
  for (const auto& process : processes_) {
    if (!process) continue;
    if (auto description = process->detect_crash()) descriptions.push_back(std::move(*description));
  }
  return descriptions;
}

}  // namespace listcast::lab
