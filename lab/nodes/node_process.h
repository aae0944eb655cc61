#pragma once

#include <optional>
#include <vector>

#include "io/child_process.h"
#include "lab/layout/cluster_layout.h"
#include "lab/nodes/node_disk.h"
#include "lab/nodes/process_cpu.h"

namespace listcast::lab {

// What all node processes of a run share.
struct NodeSettings {
  std::filesystem::path program;
  std::filesystem::path cluster_file;
  std::filesystem::path keys_file;
  std::filesystem::path log_directory;
  std::filesystem::path disk_directory;
  // On tmpfs. It stands for the memory of the directory nodes' machines.
  std::filesystem::path marker_directory;
  bool tracks_unsynced_writes = false;
  std::vector<int> cpus;
  int relay_nice_increment = 0;
};

// One `listcast` process across its restarts, and the faults that act on it.
class NodeProcess {
 public:
  // `role` is the subcommand: relay, directory or monitor. Does not start the process.
  NodeProcess(const NodeSettings& settings, const std::string& role, const std::string& name);

  const std::string& get_name() const { return name_; }
  // Does nothing while a process exists.
  void start_process();
  // Sends SIGKILL without waiting, so that many nodes can die at once. kill_process must follow.
  void begin_kill();
  void kill_process();
  void pause_process();
  void resume_process();
  void set_cpu_limit(std::optional<double> core_count);

  // Binds the killed node's ports until its next start, so that the kernel sends no ICMP errors and
  // no resets for them.
  void hold_ports(const NodeLayout& node);

  // Discards what a power loss would: unsynced writes and the tmpfs marker.
  void discard_unsynced_writes();
  void erase_disk();
  // Stops a running process for the duration of the copy, which is therefore crash-consistent.
  void save_snapshot(const std::string& name);
  void restore_snapshot(const std::string& name);

  // Returns a description, once, if the process has exited although nothing killed it.
  std::optional<std::string> detect_crash();
  // Returns nothing while no process exists.
  std::optional<Duration> read_cpu_time() const;
  std::optional<size_t> read_resident_bytes() const;

 private:
  std::string name_;
  io::SpawnOptions spawn_options_;
  std::filesystem::path marker_directory_;
  std::optional<NodeDisk> disk_;
  std::optional<io::ChildProcess> process_;
  std::optional<CpuThrottle> throttle_;
  std::vector<io::FileDescriptor> held_ports_;
  bool is_paused_ = false;
};

}  // namespace listcast::lab
