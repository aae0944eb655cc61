// The random scenario of a seed with gateways. It is in the lab's format, so it also runs on real
// processes.
#pragma once

#include <string>

#include "tests/sim/plan.h"

namespace listcast::sim {

struct GatewayScenario {
  Profile profile = Profile::kMixedFaults;
  std::string json_text;
};

// `profile` replaces the seed's if it is one that no seed draws.
GatewayScenario draw_gateway_scenario(uint64_t seed, std::optional<Profile> profile = {});

}  // namespace listcast::sim
