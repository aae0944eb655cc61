// The faults that a simulation can inject. Each one ends by itself and is recorded for the checker.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "tests/sim/cluster.h"

namespace listcast::sim {

using Processes = std::vector<Process*>;

template <typename Container>
Processes list_processes(Container& container) {
  Processes processes;
  for (Process& process : container) processes.push_back(&process);
  return processes;
}

HostSet to_host_set(const Processes& processes);

enum class DiskDamage : uint8_t { kNone, kPowerLoss, kEmpty, kOld };

class Faults {
 public:
  // Appends each fault to `scenario`.
  Faults(Cluster& cluster, lab::Scenario& scenario) : cluster_(cluster), scenario_(scenario) {}

  // Whether it runs and no fault is about to stop it. Only such a process may be killed, paused or
  // drained.
  bool is_available(const Process& process) const {
    return process.is_running() && !draining_relays_.contains(&process);
  }

  bool has_draining_relay() const { return !draining_relays_.empty(); }

  void kill_process(Process& process, Duration duration);
  // An empty or old disk becomes a power loss if it would exceed the f lost disks that the
  // directory tolerates.
  void kill_replica(ReplicaProcess& replica, Duration duration, DiskDamage damage);
  void pause_process(Process& process, Duration duration);
  // Alternately pauses and runs the relay.
  void stall_relay(RelayProcess& relay, Duration pause_duration, Duration run_duration,
                   Duration duration);
  void drain_relay(RelayProcess& relay, Duration downtime);
  void partition_network(const Processes& side_a, const Processes& side_b, bool is_one_way,
                         Duration duration);
  // `rule` applies in both directions between the two sides.
  void disturb_network(const Processes& side_a, const Processes& side_b, NetworkRule rule,
                       Duration duration);
  // Holds all datagrams from `sources` to `destinations`, or drops them, for `duration`.
  void stall_link(const Processes& sources, const Processes& destinations, bool drops_datagrams,
                  Duration duration);
  // They share one FIFO with the plan's queue limit.
  void add_bottleneck(const Processes& sources, const Processes& destinations,
                      double bits_per_second, Duration duration);
  void slow_disk(ReplicaProcess& replica, Duration max_sync_duration, Duration duration);
  // Keeps a copy of every disk for later DiskDamage::kOld.
  void snapshot_disks();

 private:
  void supervise_disk(ReplicaProcess& replica);
  size_t record_fault(lab::Fault fault, const Processes& target, const Processes& side_b = {});
  void add_rule(const Processes& sources, const Processes& destinations, NetworkRule rule,
                Duration duration);

  Cluster& cluster_;
  lab::Scenario& scenario_;
  std::set<const Process*> draining_relays_;
  std::set<const Process*> damaged_replicas_;
  std::map<const Process*, std::vector<Disk::Entries>> snapshots_;
};

}  // namespace listcast::sim
