#pragma once

#include "lab/layout/loopback_block.h"
#include "lab/network/system_platform.h"
#include "lab/runner/backend.h"
#include "lab/runner/cpu_starvation.h"

namespace listcast::lab {

// Runs the nodes as child processes, in real time.
class ProcessBackend final : public Backend {
 public:
  // The arguments outlive the backend.
  ProcessBackend(const Scenario& scenario, const RunOptions& options)
      : scenario_(scenario),
        options_(options),
        shared_random_(scenario.seed ^ options.start_time.time_since_epoch().count()) {}

  Platform& get_platform() override { return platform_; }

  Random& get_random() override {
    // Machines share no secret, so a distributed run derives its keys from the common arguments.
    if (options_.machines.is_distributed()) return shared_random_;
    return system_random_;
  }

  uint32_t get_loopback_block() const override { return loopback_block_.get_first_address(); }

  CpuPlan plan_cpus(const ClusterLayout& layout, const Workload& workload,
                    double growth_factor) const override {
    return create_cpu_plan(scenario_, options_, layout, workload, growth_factor);
  }

  std::unique_ptr<Cluster> start_cluster(const ClusterLayout& layout,
                                         const cluster::GeneratedCluster& cluster,
                                         const NodeCpus& cpus) override {
    return std::make_unique<LocalCluster>(
        layout, cluster, options_.program, options_.output_directory,
        std::ranges::any_of(scenario_.faults, &Fault::drop_unsynced_writes), cpus);
  }

  void stall_host(const Fault& fault, const Cluster& /*cluster*/, LoadGenerator& /*generator*/,
                  const TrafficSampler& /*sampler*/) override {
    starvation_.starve_cpus(from_seconds(fault.pause_ms / 1000));
  }

 private:
  const Scenario& scenario_;
  const RunOptions& options_;
  CpuStarvation starvation_{scenario_};
  SystemPlatform platform_;
  SeededRandom shared_random_;
  SystemRandom system_random_;
  LoopbackBlock loopback_block_;
};

}  // namespace listcast::lab
