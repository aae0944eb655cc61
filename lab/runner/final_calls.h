#pragma once

#include <vector>

#include "lab/history/events.h"
#include "lab/nodes/local_cluster.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

// Reads the record of each call from the directory's operator API.
// The result lacks the calls that could not be read by `deadline`.
std::vector<history::FinalCall> read_final_calls(const std::vector<const PlannedCall*>& calls,
                                                 const cluster::ClusterConfig& config,
                                                 const LocalCluster& cluster, TimePoint deadline);

}  // namespace listcast::lab
