#pragma once

#include <optional>
#include <vector>

#include "lab/nodes/local_cluster.h"
#include "lab/runner/run_options.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

struct CpuPlan {
  // For the lab's threads other than the emulators. Empty for all.
  std::vector<int> list_helper_cpus() const;

  size_t generator_thread_count = 1;
  size_t proxy_thread_count = 1;
  // At most about this many participants run on this machine.
  size_t client_count = 0;
  // What this machine sustains while nothing else runs.
  double initial_joins_per_second = 0;
  // Under heavy load, one CPU per emulator thread and the remaining ones for the nodes, so that
  // neither preempts the other. Otherwise both are empty, and concurrent runs share all CPUs.
  // The generator's come first.
  std::vector<int> emulator_cpus;
  // The pinned proxy threads have a real-time priority, and the nodes also use their idle time.
  bool proxies_preempt_nodes = false;
  NodeCpus node_cpus;
};

// Sizes the emulators for this machine's share of `workload` after it has grown by
// `growth_factor`, within the CPUs that the process may use.
CpuPlan create_cpu_plan(const Scenario& scenario, const RunOptions& options,
                        const ClusterLayout& layout, const Workload& workload,
                        double growth_factor);

// Restricts the calling thread, and the threads that it starts, to `cpus` unless that is empty.
class ScopedAffinity {
 public:
  explicit ScopedAffinity(const std::vector<int>& cpus);
  ~ScopedAffinity();
  ScopedAffinity(const ScopedAffinity&) = delete;
  ScopedAffinity& operator=(const ScopedAffinity&) = delete;

 private:
  std::vector<int> previous_cpus_;
};

}  // namespace listcast::lab
