#pragma once

#include <thread>
#include <vector>

#include "lab/runner/cpu_plan.h"

namespace listcast::lab {

// The host_stall of real processes. If `scenario` has one, the constructor confines its thread, and
// what that starts, to environment.cores_per_machine CPUs, so that only those are starved.
class CpuStarvation {
 public:
  explicit CpuStarvation(const Scenario& scenario);

  // Occupies the CPUs with threads of high priority. Throws StepError without CAP_SYS_NICE.
  void starve_cpus(Duration duration);

 private:
  std::vector<int> cpus_;
  ScopedAffinity affinity_{cpus_};
  std::vector<std::jthread> threads_;
};

}  // namespace listcast::lab
