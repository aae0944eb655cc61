#include "fleet/node_start.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/directory_step.h"
#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "cluster/node_list.h"
#include "fleet/local_host.h"
#include "membership/protocol.h"

namespace listcast::fleet {
namespace {

using cluster::ClusterConfig;
using cluster::FilePointer;

bool is_directory(const ClusterConfig& config, const std::string& name) {
  return cluster::find_node(config.directories, name) != nullptr;
}

// The node may have missed a rotation of the directory key, so it trusts its keys file too.
cluster::VersionedConfig fetch_trusted_file(const SocketAddress& node, const ClusterConfig& local,
                                            const cluster::ClusterKeys& keys) {
  ClusterConfig trusted{.name = local.name, .directory_keys = local.directory_keys};
  for (const cluster::DirectoryKey& key : keys.directory)
    trusted.directory_keys.push_back(cluster::derive_public_key(key));
  try {
    return fetch_config(node, &trusted, keys).file;
  } catch (const cluster::ConfigError&) {
    if (!keys.directory.empty()) throw;
    return fetch_config(node, /*current=*/nullptr, keys).file;
  }
}

FilePointer fetch_later_file(const cluster::ConfigSource::State& state, const std::string& name,
                             const cluster::ClusterKeys& keys, RevisionPoll& poll) {
  const size_t answer_count = membership::get_quorum_size(state.config->directories.size()) -
                              (is_directory(*state.config, name) ? 1 : 0);
  const NodeRevision latest = poll.wait_for_answers(answer_count).front();
  if (!latest.report.supersedes(state.files.followed.get())) return nullptr;
  return std::make_shared<cluster::VersionedConfig>(
      fetch_trusted_file(latest.node, *state.config, keys));
}

}  // namespace

std::optional<std::string> find_start_problem(const ClusterConfig& previous,
                                              const ClusterConfig& next, const std::string& name,
                                              const cluster::ClusterKeys& keys) {
  if (cluster::find_node(cluster::list_nodes(next), name) == nullptr) return "it lacks this node";
  const std::vector<cluster::NodePort> previous_ports = cluster::list_ports(previous);
  for (const cluster::NodePort& port : cluster::list_ports(next)) {
    const SocketAddress address = port.address.get_listen_address();
    const auto is_same = [&](const cluster::NodePort& other) {
      return other.node_name == name && other.address.get_listen_address().ip == address.ip;
    };
    if (port.node_name == name && std::ranges::none_of(previous_ports, is_same) &&
        !is_local_address(address))
      return fmt::format("{} is no address of this machine", address.get_host());
  }
  try {
    if (is_directory(next, name)) cluster::check_directory_keys(next, keys);
  } catch (const cluster::ConfigError& error) {
    return error.what();
  }
  return std::nullopt;
}

void select_start_config(cluster::ConfigSource& source, const std::string& name,
                         const cluster::ClusterKeys& keys, bool has_database, RevisionPoll& poll) {
  const cluster::ConfigSource::State state = source.get_state();
  const ClusterConfig& local = *state.config;
  const ClusterConfig& installed = state.files.installed->config;
  // A followed file of release 0.6.0 may be one that the node had refused.
  const bool needs_installed_file = state.files.followed && is_directory(installed, name) &&
                                    find_start_problem(installed, local, name, keys) &&
                                    !find_start_problem(installed, installed, name, keys);
  FilePointer followed = needs_installed_file ? nullptr : state.files.followed;
  try {
    if (const FilePointer file = fetch_later_file(state, name, keys, poll)) {
      const ClusterConfig& previous = needs_installed_file ? installed : local;
      const ClusterConfig next = source.preview_config(file).config;
      std::optional<std::string> problem = find_start_problem(previous, next, name, keys);
      if (has_database && is_directory(previous, name) &&
          !cluster::is_directory_step(previous, next))
        problem = "its directory nodes are not one step from those of the data directory";
      if (!problem) followed = file;
      if (problem) spdlog::warn("cannot start with revision {}: {}", next.revision, *problem);
    }
  } catch (const admin::HttpError& error) {
    spdlog::debug("starting without the directory's cluster file: {}", error.what());
  } catch (const cluster::ConfigError& error) {
    spdlog::warn("cannot read the directory's cluster file: {}", error.what());
  }
  source.adopt_config(followed);
}

}  // namespace listcast::fleet
