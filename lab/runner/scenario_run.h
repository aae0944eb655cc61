#pragma once

#include "io/signal_reader.h"
#include "lab/runner/run_options.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

// Runs this machine's part of `scenario` and writes its history and logs. Prints progress. Throws
// if the run cannot start, or when `signals` delivers a signal.
void run_scenario(const Scenario& scenario, const RunOptions& options, io::SignalReader& signals);

}  // namespace listcast::lab
