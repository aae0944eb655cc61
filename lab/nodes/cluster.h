// The nodes of a run as the timeline sees them: child processes, or cores on simulated time.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/history/events.h"
#include "lab/layout/cluster_layout.h"
#include "lab/scenario/workload.h"
#include "telemetry/published_verdict.h"

namespace listcast::lab {

// One node across its restarts, and the faults that act on it.
class Node {
 public:
  virtual ~Node() = default;

  // Does nothing while a process exists.
  virtual void start_process() = 0;
  // Sends SIGKILL without waiting, so that many nodes can die at once. kill_process must follow.
  virtual void begin_kill() {}
  virtual void kill_process() = 0;
  // Sends SIGTERM. The exit that follows is no crash.
  virtual void start_drain() = 0;
  virtual void pause_process() = 0;
  virtual void resume_process() = 0;
  virtual void set_cpu_limit(std::optional<double> /*core_count*/) {}
  // Binds the killed node's ports until its next start, so that the kernel sends no ICMP errors and
  // no resets for them.
  virtual void hold_ports(const NodeLayout& /*node*/) {}

  // These do nothing to a node without a disk. The first discards what a power loss would.
  virtual void discard_unsynced_writes() {}
  virtual void erase_disk() {}
  // The copy is crash-consistent.
  virtual void save_snapshot(const std::string& /*name*/) {}
  virtual void restore_snapshot(const std::string& /*name*/) {}

  // These return nothing while no process exists.
  virtual std::optional<pid_t> find_pid() const { return {}; }
  virtual std::optional<Duration> read_cpu_time() const { return {}; }
  virtual std::optional<Duration> read_cpu_wait_time() const { return {}; }
  virtual std::optional<size_t> read_resident_bytes() const { return {}; }
};

class Cluster {
 public:
  virtual ~Cluster() = default;

  // These two return null for a node that does not run on this machine.
  virtual Node* find_process(EndpointIndex node) const = 0;
  virtual const Node* find_monitor() const = 0;

  // Thread-safe.
  virtual bool is_node_ready(EndpointIndex /*node*/) const { return true; }
  // Returns the name of a node, of any machine, that has not yet been seen ready.
  virtual std::optional<std::string> find_unready_node() = 0;
  // Describes, once, each process that has exited although nothing killed it.
  virtual std::vector<std::string> detect_crashes() = 0;
  // By relay and gateway: the datagrams that the sockets of its current process have dropped on
  // this machine.
  virtual std::vector<uint64_t> read_server_drop_counts() const = 0;
  // Returns how many packets the current process of `relay` reports as shed or expired, or nothing
  // if it does not answer. Thread-safe.
  virtual std::optional<uint64_t> fetch_discard_count(EndpointIndex /*relay*/) const { return {}; }

  // Returns the active verdicts, or nothing if the operator API does not answer. Thread-safe.
  virtual std::optional<std::vector<telemetry::PublishedVerdict>> fetch_verdicts() const = 0;
  // Returns the body of the monitor's answer, or nothing if there is none.
  virtual std::optional<std::string> fetch_call_history(const std::string& /*call_name*/) const {
    return {};
  }
  // Reads the directory's record of each call. The result lacks those not read by `deadline`.
  virtual std::vector<history::FinalCall> read_final_calls(
      const std::vector<const PlannedCall*>& calls, TimePoint deadline) = 0;
};

}  // namespace listcast::lab
