#pragma once

#include "lab/summary/machine_summary.h"

namespace listcast::lab {

struct MergedReport {
  // Over all machines. A percentile is that of the worst machine.
  check::Report report;
  // For a person: the timing report, the machines that stalled, and the checks of calls without the
  // machines that were late.
  std::string notes;
};

// Throws std::runtime_error if a summary does not belong to `scenario`.
MergedReport merge_summaries(const Scenario& scenario,
                             const std::vector<MachineSummary>& summaries);

// Loads every summary file below `directory`.
std::vector<MachineSummary> load_summaries(const std::filesystem::path& directory);

}  // namespace listcast::lab
