#pragma once

#include "lab/timing/task_times.h"

namespace listcast::lab::timing {

// Returns Markdown tables of where the time of each phase went. `times` is by machine. `history`
// has the NodeStart events and the load samples of all machines.
std::string format_timing_report(const Scenario& scenario,
                                 const std::map<size_t, PhaseTimes>& times,
                                 const history::History& history);

}  // namespace listcast::lab::timing
