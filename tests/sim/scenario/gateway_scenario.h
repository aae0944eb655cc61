// The random scenario of a seed with gateways. It is in the lab's format, so it also runs on real
// processes.
#pragma once

#include <string>

#include "tests/sim/plan.h"
#include "tests/sim/scenario/shared_network.h"

namespace listcast::sim {

struct GatewayScenario {
  Profile profile = Profile::kMixedFaults;
  std::string json_text;
  // Limits that the lab's format cannot express. The second are multiples of the CPU time that the
  // busiest relay needs, and apply to every relay.
  std::vector<SharedNetwork::RateChange> network_rates;
  std::vector<SharedNetwork::RateChange> relay_cpu_rates;
};

// `profile` replaces the seed's if it is one that no seed draws.
GatewayScenario draw_gateway_scenario(uint64_t seed, std::optional<Profile> profile = {});

}  // namespace listcast::sim
