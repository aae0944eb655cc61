#pragma once

#include "lab/network/platform.h"
#include "lab/runner/cpu_plan.h"
#include "lab/timeline/traffic_sampler.h"

namespace listcast::lab {

// Everything in which a run on real processes and a run on simulated time differ.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual Platform& get_platform() = 0;
  // The source of the cluster's keys.
  virtual Random& get_random() = 0;
  // Returns the first address of the nodes' /16 block.
  virtual uint32_t get_loopback_block() const = 0;
  // The arguments are those of create_cpu_plan.
  virtual CpuPlan plan_cpus(const ClusterLayout& layout, const Workload& workload,
                            double growth_factor) const = 0;
  // `layout` and `cluster` outlive the result.
  virtual std::unique_ptr<Cluster> start_cluster(const ClusterLayout& layout,
                                                 const cluster::GeneratedCluster& cluster,
                                                 const NodeCpus& cpus) = 0;
  // `origin` is the time 0 of the scenario's clock, and lies in the future.
  virtual void set_origin(TimePoint /*origin*/) {}
  // Starts a host_stall, and returns without waiting for its end. Throws StepError.
  virtual void stall_host(const Fault& fault, const Cluster& cluster, LoadGenerator& generator,
                          const TrafficSampler& sampler) = 0;
};

}  // namespace listcast::lab
