#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/node_requests.h"
#include "cli/state_directory.h"
#include "launch/cluster_startup.h"
#include "launch/node_command.h"

namespace listcast::cli {

struct LocalOptions {
  // If it is empty, one is written from `backend`. The first directory node serves its API.
  std::filesystem::path backend_file;
  BackendOptions backend;
  bool runs_turn_server = false;
};

// One process per node of the cluster file in a state directory. The destructor stops them all.
class LocalCluster {
 public:
  LocalCluster(std::filesystem::path state_directory, LocalOptions options);
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;
  ~LocalCluster();

  // Reads the cluster file, then starts the nodes that are not running, drains those that it no
  // longer lists and makes the rest reload. Throws ConfigError, having changed nothing.
  void apply_cluster_file();

  // Returns one message for each node that has exited since the last call.
  std::vector<std::string> reap_nodes();
  // See launch::ClusterStartup.
  std::optional<std::string> find_unready_node();

  const cluster::ClusterConfig& get_config() const { return config_; }
  pid_t get_pid(const std::string& node_name) const { return processes_.at(node_name).get_pid(); }
  std::filesystem::path get_log_file(const std::string& node_name) const;

 private:
  void start_node(const NodeSummary& node);
  void start_turn_server();

  std::filesystem::path state_directory_;
  const LocalOptions options_;
  const launch::ClusterPaths paths_;
  cluster::ClusterConfig config_;
  std::filesystem::path backend_file_;
  std::map<std::string, io::ChildProcess> processes_;
  std::optional<SocketAddress> turn_address_;
  std::optional<launch::ClusterStartup> startup_;
};

}  // namespace listcast::cli
