// The parts of running a scenario that `listcast-lab` and `listcast-sim` share.
#pragma once

#include "lab/check/checker.h"
#include "lab/runner/backend.h"

namespace listcast::lab {

// Also prints the timing report, if the scenario has phases.
check::Report check_history_directory(const Scenario& scenario,
                                      const std::filesystem::path& directory);

// Prints the checks and the result line, and returns the exit code.
int print_report(const check::Report& report);

// Runs and checks `scenario`, which was read from `scenario_file`, and returns the exit code. Sets
// an empty options.output_directory to a temporary one, which is kept only if the run fails.
int run_and_check_scenario(const Scenario& scenario, const std::filesystem::path& scenario_file,
                           RunOptions& options, Backend& backend);

}  // namespace listcast::lab
