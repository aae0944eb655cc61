// Q5: a stall or a congested link makes nobody send much more, and is over 2 s after its end.
#pragma once

#include "tests/sim/faults.h"

namespace listcast::sim {

// Draws the only fault of Profile::kDisturbance, and stores its times in `plan`.
void schedule_disturbance(Cluster& cluster, Faults& faults, Plan& plan);

}  // namespace listcast::sim
