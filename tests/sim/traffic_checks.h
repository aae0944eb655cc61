// The limits on what hosts send, in a fallback (C5).
#pragma once

#include "tests/sim/cluster.h"

namespace listcast::sim {

// Adds a failure for each client that offered more than its uplink's rate over any 2 s of the
// fallback. Returns the largest such ratio, also if it is below 1.
double check_fallback_traffic(Cluster& cluster, const Plan& plan);

}  // namespace listcast::sim
