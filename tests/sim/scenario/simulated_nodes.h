// The simulator's processes as the lab's fault injector sees them.
#pragma once

#include "lab/nodes/cluster.h"
#include "tests/sim/relay_process.h"
#include "tests/sim/replica_process.h"

namespace listcast::sim {

template <typename NodeProcess>
class SimulatedNode : public lab::Node {
 public:
  template <typename... Arguments>
  explicit SimulatedNode(World& world, Arguments&&... arguments)
      : process(world, std::forward<Arguments>(arguments)...) {}

  void start_process() override {
    if (!has_process()) process.start_process();
  }
  void kill_process() override {
    if (has_process()) process.kill_process();
  }
  void start_drain() override {
    if constexpr (requires { process.start_drain({}); }) {
      if (process.is_running()) process.start_drain([this] { process.kill_process(); });
    }
  }
  void pause_process() override {
    if (process.is_running()) process.pause_process();
  }
  void resume_process() override {
    if (process.is_paused()) process.resume_process();
  }
  bool has_process() const { return process.is_running() || process.is_paused(); }

  NodeProcess process;
};

class SimulatedRelay final : public SimulatedNode<RelayProcess> {
 public:
  using SimulatedNode::SimulatedNode;

  void set_machine_core_count(double core_count) {
    machine_core_count_ = core_count;
    set_cpu_limit({});
  }
  void set_cpu_limit(std::optional<double> core_count) override {
    process.set_cpu_capacity(
        std::clamp(core_count.value_or(machine_core_count_), kMinCoreCount, machine_core_count_));
  }
  std::optional<Duration> read_cpu_time() const override {
    return has_process() ? std::optional(process.get_cpu_time()) : std::nullopt;
  }

 private:
  static constexpr double kMinCoreCount = 1e-4;

  double machine_core_count_ = 1;
};

class SimulatedReplica final : public SimulatedNode<ReplicaProcess> {
 public:
  using SimulatedNode::SimulatedNode;

  void discard_unsynced_writes() override { process.get_disk().lose_power(); }
  void erase_disk() override { process.get_disk().replace_entries({}); }
  void save_snapshot(const std::string& name) override {
    snapshots_[name] = process.get_disk().get_entries();
  }
  void restore_snapshot(const std::string& name) override {
    process.get_disk().replace_entries(snapshots_.at(name));
  }

 private:
  std::map<std::string, Disk::Entries> snapshots_;
};

}  // namespace listcast::sim
