// The scenario of a seed with Profile::kOverload: one disturbance of a highly loaded cluster.
#pragma once

#include "tests/sim/scenario/gateway_scenario.h"

namespace listcast::sim {

GatewayScenario draw_overload_scenario(uint64_t seed);

}  // namespace listcast::sim
