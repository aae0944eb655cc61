#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "cli/command.h"
#include "cluster/cluster_config.h"
#include "cluster/find_node.h"
#include "cluster/node_list.h"
#include "monitor/node_report.h"

namespace listcast::cli {

using cluster::NodeSummary;

// Returns the nodes that `names` lists by name or by site, or all without names, in the order of
// list_nodes. Throws a CommandError for an unknown name.
std::vector<NodeSummary> select_nodes(const cluster::ClusterConfig& config,
                                      const std::vector<std::string>& names);

// Both ask the nodes concurrently, and return the reports in their order.
std::vector<monitor::NodeReport> inspect_nodes(const std::vector<NodeSummary>& nodes,
                                               const monitor::LocalFiles& files);
std::vector<monitor::NodeReport> inspect_directories(const cluster::ClusterConfig& config,
                                                     const monitor::LocalFiles& files);

// Returns the error unless the node has reloaded its files. A refusal has the status 409.
std::optional<admin::HttpError> reload_node(const NodeSummary& node,
                                            const cluster::ClusterKeys& keys);
std::string describe_reload_error(const admin::HttpError& error);

// Returns the directory's cluster file if that answers with a later revision, and else `config`.
cluster::ClusterConfig find_newest_config(cluster::ClusterConfig config,
                                          const cluster::ClusterKeys& keys);

admin::AdminClient make_admin_client(const SocketAddress& address, const std::string& token);

// Returns the exit code that describes a failed request.
ExitCode get_exit_code(const admin::HttpError& error);

[[noreturn]] void throw_not_found(const std::string& kind, const std::string& name);

// Returns the element of `nodes` named `name`, or throws a CommandError.
template <typename Nodes>
auto& get_node(Nodes& nodes, const std::string& kind, const std::string& name) {
  const auto* node = cluster::find_node(nodes, name);
  if (node == nullptr) throw_not_found(kind, name);
  return nodes[node - nodes.data()];
}

}  // namespace listcast::cli
