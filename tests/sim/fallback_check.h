// C5: sending without relays does not swamp an uplink.
#pragma once

#include "tests/sim/plan.h"

namespace listcast::sim {

// The first expectation reports the largest offered load over 2 s of any uplink.
void add_fallback_expectations(Plan& plan);
// Adds a failure for each client that offered more than its uplink's rate over the whole fallback.
void check_mean_uplink_loads(World& world, const Plan& plan);

}  // namespace listcast::sim
