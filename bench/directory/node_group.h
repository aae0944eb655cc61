#pragma once

#include <optional>
#include <thread>

#include "cluster/generate.h"
#include "io/child_process.h"
#include "io/temporary_directory.h"
#include "lab/layout/loopback_block.h"

namespace listcast::bench {

// Real directory processes on loopback, one per site, with an emulated delay between them.
class NodeGroup {
 public:
  NodeGroup(uint32_t node_count, uint32_t replica_count, Duration round_trip_time);

  size_t get_size() const { return processes_.size(); }
  const cluster::GeneratedCluster& get_cluster() const { return cluster_; }
  void start_node(size_t index);
  void kill_node(size_t index) { processes_[index].reset(); }
  void signal_nodes(int signal_number);
  void erase_disk(size_t index);
  void wait_until_ready(size_t index) const;

  // These cover the running nodes.
  uint64_t sum_counter(const char* name) const;
  Duration sum_cpu_time() const;
  size_t get_max_resident_bytes() const;

 private:
  std::filesystem::path get_data_directory(size_t index) const;
  void forward_peer_traffic(const std::stop_token& stop_token, Duration delay) const;

  lab::LoopbackBlock addresses_;
  io::TemporaryDirectory directory_;
  cluster::GeneratedCluster cluster_;
  std::vector<std::optional<io::ChildProcess>> processes_;
  std::jthread proxy_;
};

}  // namespace listcast::bench
