#pragma once

#include <deque>
#include <thread>

#include "cluster/generate.h"
#include "io/temporary_directory.h"
#include "lab/layout/loopback_block.h"
#include "lab/nodes/node_process.h"

namespace listcast::bench {

// Real directory processes on loopback, one per site, with an emulated delay between them.
class NodeGroup {
 public:
  NodeGroup(uint32_t node_count, uint32_t replica_count, Duration round_trip_time);

  size_t get_size() const { return processes_.size(); }
  const cluster::GeneratedCluster& get_cluster() const { return cluster_; }
  void start_node(size_t index) { processes_[index].start_process(); }
  void kill_node(size_t index) { processes_[index].kill_process(); }
  void set_paused(bool is_paused);
  void erase_disk(size_t index) { processes_[index].erase_disk(); }
  void wait_until_ready() const;
  // Runs `listcast directory ACTION FILE [flag]`, always with the same file, and prints its time.
  // Returns whether it succeeded.
  bool run_backup_command(const std::string& action, const std::string& flag = "") const;

  // These cover the running nodes.
  uint64_t sum_counter(const char* name) const;
  Duration sum_cpu_time() const;
  size_t get_max_resident_bytes() const;

 private:
  void forward_peer_traffic(const std::stop_token& stop_token, Duration delay) const;

  lab::LoopbackBlock addresses_;
  io::TemporaryDirectory directory_;
  cluster::GeneratedCluster cluster_;
  std::deque<lab::NodeProcess> processes_;
  std::jthread proxy_;
};

}  // namespace listcast::bench
