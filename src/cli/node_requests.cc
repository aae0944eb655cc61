#include "cli/node_requests.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "admin/visit_concurrently.h"
#include "fleet/config_client.h"
#include "io/clock.h"

namespace listcast::cli {
namespace {

// Longer than a node waits for its reload, so that its answer arrives.
constexpr std::chrono::milliseconds kRequestTimeout = 15s;
// A node that was sent SIGHUP just before may be about to accept a new admin token.
constexpr Duration kTokenChangeTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

std::vector<NodeSummary> select_nodes(const cluster::ClusterConfig& config,
                                      const std::vector<std::string>& names) {
  std::vector<NodeSummary> nodes = list_nodes(config);
  if (names.empty()) return nodes;
  for (const std::string& name : names) {
    if (cluster::find_node(config.sites, name) == nullptr) get_node(nodes, "node or site", name);
  }
  std::erase_if(nodes, [&](const NodeSummary& node) {
    return std::ranges::none_of(
        names, [&](const std::string& name) { return name == node.name || name == node.site; });
  });
  return nodes;
}

std::vector<monitor::NodeReport> inspect_nodes(const std::vector<NodeSummary>& nodes,
                                               const monitor::LocalFiles& files) {
  std::vector<monitor::NodeReport> reports(nodes.size());
  admin::visit_concurrently(
      nodes.size(), [&](size_t index) { reports[index] = inspect_node(nodes[index], files); });
  return reports;
}

std::vector<monitor::NodeReport> inspect_directories(const cluster::ClusterConfig& config,
                                                     const monitor::LocalFiles& files) {
  std::vector<NodeSummary> nodes = list_nodes(config);
  nodes.resize(config.directories.size());
  return inspect_nodes(nodes, files);
}

std::optional<admin::HttpError> reload_node(const NodeSummary& node,
                                            const cluster::ClusterKeys& keys) {
  const TimePoint deadline = io::read_clock() + kTokenChangeTimeout;
  while (true) {
    try {
      monitor::send_node_request(node, keys, [](admin::AdminClient client) {
        client.timeout = kRequestTimeout;
        return client.request_json(admin::Method::kPost, "/v1/reload");
      });
      return std::nullopt;
    } catch (const admin::HttpError& error) {
      if (error.get_status() != 401 || io::read_clock() >= deadline) return error;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

std::string describe_reload_error(const admin::HttpError& error) {
  return fmt::format("{}: {}", error.get_status() == 409 ? "refused" : "failed", error.what());
}

cluster::ClusterConfig find_newest_config(cluster::ClusterConfig config,
                                          const cluster::ClusterKeys& keys) {
  try {
    std::optional<cluster::VersionedConfig> stored = fleet::fetch_stored_config(config, keys);
    return stored && stored->config.revision > config.revision ? std::move(stored->config)
                                                               : std::move(config);
  } catch (const std::runtime_error&) {
    // The nodes of `config` may work without the directory.
    return config;
  }
}

admin::AdminClient make_admin_client(const SocketAddress& address, const std::string& token) {
  return {address.get_host(), address.port, token};
}

ExitCode get_exit_code(const admin::HttpError& error) {
  switch (error.get_status()) {
    case 400:
      return ExitCode::kInvalidInput;
    case 401:
    case 403:
      return ExitCode::kUnauthorized;
    case 404:
      return ExitCode::kNotFound;
    case 0:
    case 503:
    case 504:
      return ExitCode::kUnavailable;
    default:
      return ExitCode::kFailure;
  }
}

void throw_not_found(const std::string& kind, const std::string& name) {
  throw CommandError(ExitCode::kNotFound,
                     fmt::format("the cluster file has no {} {:?}", kind, name));
}

}  // namespace listcast::cli
