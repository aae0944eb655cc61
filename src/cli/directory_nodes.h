#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "admin/http.h"
#include "cluster/cluster_config.h"
#include "cluster/node_list.h"
#include "directory/backup_file.h"
#include "directory/shard_state.h"
#include "monitor/node_report.h"

namespace listcast::cli {

// Hides the round trips between sites, and leaves each node HTTP threads for other requests.
inline constexpr size_t kConcurrentShardCount = 24;

// The admin API of every directory node. Nodes are numbered as in the cluster file. Thread-safe.
class DirectoryNodes {
 public:
  // Throws ConfigError if `keys` has no admin token.
  DirectoryNodes(cluster::ClusterConfig config, cluster::ClusterKeys keys);

  const cluster::ClusterConfig& get_config() const { return config_; }
  size_t get_count() const { return config_.directories.size(); }
  size_t get_quorum_size() const { return config_.directory.replica_count / 2 + 1; }
  const std::string& get_name(size_t node_index) const { return nodes_[node_index].name; }

  // Returns whether the node refuses the earlier tokens. See cluster/unused_keys.h.
  bool initialize_disk(size_t node_index, const std::string& unused_key_proof) const;
  // Throws ConfigError if the keys lack the one that send_request and fetch_shard seal with. The
  // reports' status is sealed too from then on. Not thread-safe.
  void require_link_key();
  // Returns the body of a sealed 2xx response, or throws an HttpError that names the node.
  std::string send_request(size_t node_index, const std::string& path,
                           admin::QueryParameters query = {}, const std::string& body = "") const;
  // Reads one disk's copy of a shard. Calls `check_page`, if set, with each page.
  directory::ShardSnapshot fetch_shard(
      size_t node_index, uint32_t shard_index, bool includes_values,
      const std::function<void(const directory::proto::RegisterPage&)>& check_page = {}) const;
  std::vector<monitor::NodeReport> inspect_nodes() const;
  // Returns the first reports that satisfy `is_done`, or the latest ones after `timeout`.
  std::vector<monitor::NodeReport> wait_for_reports(
      const std::function<bool(const std::vector<monitor::NodeReport>&)>& is_done,
      Duration timeout) const;
  // Returns the shards that no majority reports as available. One replica's report can be a second
  // older than the failure of its peers.
  std::vector<uint32_t> list_unavailable_shards(
      const std::vector<monitor::NodeReport>& reports) const;
  // Returns a clause that says why a node has no disk report.
  std::string describe_failure(size_t node_index, const monitor::NodeReport& report) const;
  // Throws a CommandError unless every node has reported the state of its disk.
  void require_disk_reports(const std::vector<monitor::NodeReport>& reports) const;

 private:
  cluster::ClusterConfig config_;
  monitor::LocalFiles files_;
  // Its admin tokens are those that the directory_link keys give.
  cluster::ClusterKeys peer_keys_;
  std::vector<cluster::NodeSummary> nodes_;
  bool has_sealed_reports_ = false;
};

// Whether the node has answered, and has opened its database.
bool has_disk_report(const monitor::NodeReport& report);
bool is_ready(const monitor::NodeReport& report);
std::optional<uint64_t> get_directory_id(const monitor::NodeReport& report);
// Returns the indexes of the nodes that report a majority for the shard.
std::vector<size_t> list_serving_nodes(const std::vector<monitor::NodeReport>& reports,
                                       uint32_t shard_index);
// Throws std::runtime_error if a node has sent a malformed list.
directory::ShardContent decode_response(const directory::proto::RegisterList& list,
                                        bool needs_values = true);

}  // namespace listcast::cli
