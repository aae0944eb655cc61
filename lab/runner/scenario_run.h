#pragma once

#include "io/signal_reader.h"
#include "lab/runner/backend.h"

namespace listcast::lab {

// Runs this machine's part of `scenario` and writes its history. Throws if the run cannot finish,
// or when a signal arrives.
void run_scenario(const Scenario& scenario, const RunOptions& options, Backend& backend,
                  io::SignalReader& signals);

}  // namespace listcast::lab
