// Runs a scenario file with the lab's participants, emulators, timeline and checker, on simulated
// time.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tests/sim/scenario/shared_network.h"
#include "tests/sim/simulation.h"

namespace listcast::sim {

struct ScenarioOptions {
  std::filesystem::path scenario_file;
  // Empty: the history is not kept.
  std::filesystem::path output_directory;
  std::optional<uint64_t> seed;
  // The call groups that run. Empty: all.
  std::vector<std::string> groups;
  // Replaces the count of each group that runs.
  std::optional<size_t> call_count;
  // Multiplies the CPU capacity of every relay.
  double relay_speed = 1;
  // Empty: the network has no limit.
  std::vector<SharedNetwork::RateChange> network_rates;
  bool duplicates_audio = false;
};

// Prints what `listcast-lab run` prints, and returns its exit code. Throws on bad input.
int simulate_scenario(const ScenarioOptions& options);

// Runs and checks the scenario of draw_gateway_scenario. `output_directory`, unless empty, gets the
// scenario file and the history.
SimulationResult simulate_gateway_seed(uint64_t seed, std::optional<Profile> profile,
                                       const std::filesystem::path& output_directory);

}  // namespace listcast::sim
