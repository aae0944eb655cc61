// Runs a node process that follows the directory's cluster file.
#pragma once

#include <functional>

#include "cli/common_options.h"
#include "fleet/config_client.h"

namespace listcast::cli {

// Returns when the node has stopped.
using NodeFunction = std::function<void(const node::NodeOptions&)>;

// It first asks the directory for a later cluster file.
void run_following_node(const node::NodeOptions& options, const NodeFunction& run_node);

// The options of a relay or gateway, which can also add itself to the cluster.
class RegistrationOptions {
 public:
  explicit RegistrationOptions(bool is_gateway) : registration_{is_gateway} {}

  void add_options(CLI::App& app);
  // With --register, it registers the node before `run_node`, and removes it afterwards.
  void run_node(const NodeFunction& run_node);

 private:
  // Returns the addresses of the URLs, and then those of the directory nodes in `known_config`.
  std::vector<SocketAddress> list_directory_nodes(const cluster::ClusterConfig* known_config) const;
  // Throws admin::HttpError if another attempt may succeed.
  void register_node(const node::NodeOptions& options, const fleet::DeadlineSource& get_deadline);
  cluster::FilePointer submit_registration(const cluster::ClusterConfig& config,
                                           const cluster::ClusterKeys& keys,
                                           const fleet::DeadlineSource& get_deadline);

  NodeProcessOptions node_options_;
  fleet::Registration registration_;
  std::vector<std::string> directory_urls_;
  std::string host_;
};

}  // namespace listcast::cli
