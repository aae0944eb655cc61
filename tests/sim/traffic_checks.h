// The limits on what hosts send, in a fallback (C5) and in a disturbance (Q5).
#pragma once

#include "tests/sim/cluster.h"

namespace listcast::sim {

// Adds a failure for each client that offered more than its uplink's rate over any 2 s of the
// fallback. Returns the largest such ratio, also if it is below 1.
double check_fallback_traffic(Cluster& cluster, const Plan& plan);

// Adds a failure for each client, and for all relays together, that sent much more than before the
// disturbance, or that had not returned to normal 10 s after it.
void check_disturbance_traffic(Cluster& cluster, const Plan& plan);

}  // namespace listcast::sim
