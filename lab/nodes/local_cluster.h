#pragma once

#include <map>
#include <memory>

#include "admin/admin_client.h"
#include "cluster/generate.h"
#include "lab/nodes/node_process.h"
#include "launch/cluster_startup.h"

namespace listcast::lab {

struct NodeCpus {
  // Empty: nodes inherit the affinity.
  std::vector<int> shared;
  // Of the gateways, and of the relays whose site has relay_cores.
  std::map<EndpointIndex, std::vector<int>> dedicated;
  // Unless this is empty, the directory nodes use only the idle time of these CPUs.
  std::vector<int> background;
};

// Writes the cluster and keys files and runs this machine's nodes. The kernel kills them if the
// constructing thread ends.
class LocalCluster final : public Cluster {
 public:
  // Uses the subdirectories `nodes` and `logs` of `output_directory`.
  LocalCluster(const ClusterLayout& layout, const cluster::GeneratedCluster& cluster,
               const std::filesystem::path& program, const std::filesystem::path& output_directory,
               bool tracks_unsynced_writes, const NodeCpus& cpus);
  ~LocalCluster() override;

  Node* find_process(EndpointIndex node) const override { return processes_[node].get(); }
  const Node* find_monitor() const override { return processes_.back().get(); }
  bool is_node_ready(EndpointIndex node) const override;
  std::optional<std::string> find_unready_node() override { return startup_.find_unready_node(); }
  std::vector<std::string> detect_crashes() override;
  std::vector<uint64_t> read_server_drop_counts() const override;
  std::optional<uint64_t> fetch_discard_count(EndpointIndex relay) const override;
  std::optional<std::vector<telemetry::PublishedVerdict>> fetch_verdicts() const override;
  std::optional<std::string> fetch_call_history(const std::string& call_name) const override;
  std::vector<history::FinalCall> read_final_calls(const std::vector<const PlannedCall*>& calls,
                                                   TimePoint deadline) override;

 private:
  admin::AdminClient create_admin_client(const SocketAddress& address) const;

  const ClusterLayout& layout_;
  const cluster::ClusterConfig& config_;
  std::string admin_token_;
  // By node, followed by the monitor.
  std::vector<std::unique_ptr<NodeProcess>> processes_;
  launch::ClusterStartup startup_;
};

}  // namespace listcast::lab
