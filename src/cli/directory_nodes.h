#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "admin/http.h"
#include "cluster/cluster_config.h"
#include "cluster/node_list.h"
#include "monitor/node_report.h"

namespace listcast::cli {

// The admin API of every directory node. Nodes are numbered as in the cluster file. Thread-safe.
class DirectoryNodes {
 public:
  // Throws ConfigError if `keys` has no admin token.
  DirectoryNodes(cluster::ClusterConfig config, cluster::ClusterKeys keys);

  const cluster::ClusterConfig& get_config() const { return config_; }
  size_t get_count() const { return config_.directories.size(); }
  const std::string& get_name(size_t node_index) const { return nodes_[node_index].name; }

  // Returns the body of a 2xx response, or throws an HttpError that names the node.
  std::string send_request(size_t node_index, admin::Method method, const std::string& path,
                           const admin::QueryParameters& query = {},
                           const std::string& body = "") const;
  std::vector<monitor::NodeReport> inspect_nodes() const;
  // Returns the first reports that satisfy `is_done`, or the latest ones after `timeout`.
  std::vector<monitor::NodeReport> wait_for_reports(
      const std::function<bool(const std::vector<monitor::NodeReport>&)>& is_done,
      Duration timeout) const;
  // Throws a CommandError unless every node has reported the state of its disk.
  void require_disk_reports(const std::vector<monitor::NodeReport>& reports) const;

 private:
  cluster::ClusterConfig config_;
  monitor::LocalFiles files_;
  std::vector<cluster::NodeSummary> nodes_;
};

// Whether the node has answered, and has opened its database.
bool has_disk_report(const monitor::NodeReport& report);

}  // namespace listcast::cli
