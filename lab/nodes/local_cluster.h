#pragma once

#include <memory>

#include "admin/admin_client.h"
#include "cluster/generate.h"
#include "io/temporary_directory.h"
#include "lab/nodes/node_process.h"

namespace listcast::lab {

// Writes the cluster and keys files and runs this machine's nodes. The kernel kills them if the
// constructing thread ends.
class LocalCluster {
 public:
  // Uses the subdirectories `nodes` and `logs` of `output_directory`. With no `cpus`, nodes
  // inherit the affinity.
  LocalCluster(const ClusterLayout& layout, const cluster::GeneratedCluster& cluster,
               const std::filesystem::path& program, const std::filesystem::path& output_directory,
               bool tracks_unsynced_writes, const std::vector<int>& cpus);
  ~LocalCluster();

  // Returns null for a node of another machine.
  NodeProcess* find_process(EndpointIndex node) const { return processes_[node].get(); }
  const NodeProcess* find_monitor() const { return processes_.back().get(); }
  admin::AdminClient create_admin_client(const SocketAddress& address) const;

  // Returns the name of a node, of any machine, that has not yet been seen ready.
  std::optional<std::string> find_unready_node();
  std::vector<std::string> detect_crashes();

 private:
  const ClusterLayout& layout_;
  std::string admin_token_;
  io::TemporaryDirectory marker_directory_{"/dev/shm"};
  // By node, followed by the monitor.
  std::vector<std::unique_ptr<NodeProcess>> processes_;
  size_t ready_count_ = 0;
};

}  // namespace listcast::lab
