#pragma once

#include "lab/layout/cluster_layout.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

struct ThreadCounts {
  size_t generator = 1;
  size_t proxy = 1;
};

// Returns enough threads for this machine's share of `workload` after it has grown by
// `growth_factor`, within about 70% of the CPUs that the process may use.
ThreadCounts choose_thread_counts(const Scenario& scenario, const ClusterLayout& layout,
                                  const Workload& workload, double growth_factor);

}  // namespace listcast::lab
