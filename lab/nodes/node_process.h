#pragma once

#include <optional>
#include <vector>

#include "lab/nodes/cluster.h"
#include "lab/nodes/node_disk.h"
#include "lab/nodes/process_cpu.h"
#include "launch/node_command.h"

namespace listcast::lab {

// What all node processes of a run share.
struct NodeSettings {
  launch::ClusterPaths paths;
  std::filesystem::path disk_directory;
  bool tracks_unsynced_writes = false;
  std::vector<int> cpus;
  int relay_nice_increment = 0;
  std::vector<std::string> gateway_arguments;
  bool has_idle_priority = false;
};

// A node that runs as a `listcast` child process.
class NodeProcess final : public Node {
 public:
  // `role` is the subcommand: relay, gateway, directory or monitor. Does not start the process.
  NodeProcess(NodeSettings settings, const std::string& role, const std::string& name);

  bool has_process() const { return process_.has_value(); }
  void start_process() override;
  void begin_kill() override;
  void kill_process() override;
  void start_drain() override;
  void pause_process() override;
  void resume_process() override;
  void set_cpu_limit(std::optional<double> core_count) override;
  void hold_ports(const NodeLayout& node) override;

  void discard_unsynced_writes() override;
  void erase_disk() override;
  // Stops a running process for the duration of the copy.
  void save_snapshot(const std::string& name) override;
  void restore_snapshot(const std::string& name) override;

  // Returns a description, once, if the process has exited although nothing killed it.
  std::optional<std::string> detect_crash();
  std::optional<pid_t> find_pid() const override;
  std::optional<Duration> read_cpu_time() const override;
  std::optional<Duration> read_cpu_wait_time() const override;
  std::optional<size_t> read_resident_bytes() const override;

 private:
  io::SpawnOptions describe_process() const;

  NodeSettings settings_;
  launch::NodeOptions node_;
  std::optional<NodeDisk> disk_;
  std::optional<io::ChildProcess> process_;
  std::optional<CpuThrottle> throttle_;
  std::vector<io::FileDescriptor> held_ports_;
  bool is_paused_ = false;
  bool is_draining_ = false;
};

}  // namespace listcast::lab
