#include "cli/local_cluster.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "cli/common_options.h"
#include "cli/table.h"
#include "cluster/address_allocator.h"
#include "cluster/cluster_file.h"
#include "cluster/keys_file.h"
#include "cluster/reload.h"
#include "cluster/unused_keys.h"
#include "gateway/gateway_config.h"
#include "io/clock.h"
#include "node/turn_server.h"

namespace listcast::cli {
namespace {

// How long all nodes together may take to exit after SIGINT, before they are killed.
constexpr Duration kStopTimeout = 5s;
// No valid node name.
constexpr const char* kTurnProcessName = "_turn";

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// Another cluster on the same addresses would answer the readiness checks of this one.
void check_no_node_answers(const cluster::ClusterConfig& config) {
  for (const NodeSummary& node : list_nodes(config)) {
    if (!make_admin_client(node.admin_address, "").is_ready()) continue;
    throw std::system_error(
        EADDRINUSE, std::generic_category(),
        fmt::format("cannot start {} at {}", node.name, node.admin_address.to_string()));
  }
}

}  // namespace

LocalCluster::LocalCluster(std::filesystem::path state_directory, LocalOptions options)
    : state_directory_(std::move(state_directory)),
      options_(std::move(options)),
      paths_{io::get_executable_path(), state_directory_ / kClusterFileName,
             state_directory_ / kKeysFileName, state_directory_ / "logs"} {
  std::filesystem::create_directories(paths_.log_directory);
}

LocalCluster::~LocalCluster() {
  // SIGINT skips the drain, which has no relay left to move clients to.
  for (auto& [name, process] : processes_) process.send_signal(SIGINT);
  const TimePoint deadline = io::read_clock() + kStopTimeout;
  for (auto& [name, process] : processes_)
    process.stop_process(SIGCONT, deadline - io::read_clock());
}

void LocalCluster::apply_cluster_file() {
  cluster::ClusterConfig config = cluster::load_cluster_config(paths_.cluster_file);
  if (config_.sites.empty()) {
    check_no_node_answers(config);
    const cluster::ClusterKeys keys = cluster::load_cluster_keys(paths_.keys_file);
    if (keys.admin.empty())
      throw cluster::ConfigError(paths_.keys_file.string() + " has no [[admin]] token");
    startup_.emplace(list_nodes(config), keys.admin.front(),
                     cluster::take_unused_key_proof(paths_.cluster_file));
  } else {
    cluster::check_directory_reload(config_, config);
  }
  backend_file_ = options_.backend_file.empty()
                      ? write_backend_files(state_directory_, config, options_.backend)
                      : options_.backend_file;
  write_livekit_environment(state_directory_, config);
  config_ = std::move(config);
  const std::vector<NodeSummary> nodes = list_nodes(config_);
  for (auto& [name, process] : processes_) {
    const bool is_kept = name == kTurnProcessName || cluster::find_node(nodes, name) != nullptr;
    process.send_signal(is_kept ? SIGHUP : SIGTERM);
  }
  if (options_.runs_turn_server && !processes_.contains(kTurnProcessName)) start_turn_server();
  for (const NodeSummary& node : nodes) {
    if (!processes_.contains(node.name)) start_node(node);
  }
}

std::vector<std::string> LocalCluster::reap_nodes() {
  std::vector<std::string> messages;
  for (auto entry = processes_.begin(); entry != processes_.end();) {
    auto& [name, process] = *entry;
    const std::optional<int> exit_code = process.wait_for_exit(0s);
    if (exit_code) {
      const std::filesystem::path log_file = get_log_file(name);
      messages.push_back(fmt::format("{} exited with code {}; {} ends with: {}", name, *exit_code,
                                     log_file.string(), escape_text(read_last_line(log_file))));
    }
    entry = exit_code ? processes_.erase(entry) : std::next(entry);
  }
  return messages;
}

std::optional<std::string> LocalCluster::find_unready_node() {
  if (auto name = startup_ ? startup_->find_unready_node() : std::nullopt) return name;
  if (turn_address_ && !node::is_turn_server_listening(*turn_address_)) return kTurnProcessName;
  return std::nullopt;
}

std::filesystem::path LocalCluster::get_log_file(const std::string& node_name) const {
  return get_node_log_file(state_directory_, node_name);
}

void LocalCluster::start_turn_server() {
  if (config_.gateways.empty()) throw cluster::ConfigError("--turn needs a cluster with a gateway");
  if (!turn_address_) {
    const SocketAddress host = config_.gateways.front().media_address.get_listen_address();
    const cluster::AddressAllocator allocate_address = cluster::make_free_port_allocator(host);
    // The nodes have not bound their ports yet.
    do {
      turn_address_ = allocate_address({}).advertised;
    } while (std::ranges::any_of(cluster::list_ports(config_), [&](const auto& port) {
      return port.address.get_listen_address().port == turn_address_->port;
    }));
  }
  io::SpawnOptions options = launch::describe_command(paths_, "turn", kTurnProcessName);
  options.arguments.insert(options.arguments.end(),
                           {"--listen", turn_address_->to_string(), "--runtime-directory",
                            get_node_data_directory(state_directory_, kTurnProcessName)});
  processes_.emplace(kTurnProcessName, options);
}

void LocalCluster::start_node(const NodeSummary& node) {
  io::SpawnOptions options = launch::describe_node(
      paths_, {node.kind, node.name, get_node_data_directory(state_directory_, node.name),
               std::filesystem::canonical(state_directory_)});
  if (node.kind == "gateway") {
    if (turn_address_) {
      options.arguments.push_back(
          fmt::format("--turn-url=turn:{}?transport=tcp", turn_address_->to_string()));
    }
    if (gateway::is_local_gateway(get_node(config_.gateways, node.kind, node.name))) {
      options.arguments.emplace_back("--issue-tokens");
    }
  } else if (node.kind == "directory") {
    if (!backend_file_.empty()) options.environment["LISTCAST_BACKEND_FILE"] = backend_file_;
    if (node.name != config_.directories.front().name)
      options.arguments.emplace_back("--no-backend-api");
  }
  processes_.emplace(node.name, options);
}

}  // namespace listcast::cli
