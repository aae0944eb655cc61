// What one machine of a run has to hand over for the run to be checked: a few kilobytes in place
// of its history. A call's participants share a machine, so each machine checks its own calls.
#pragma once

#include <filesystem>

#include "lab/check/checker.h"
#include "lab/summary/call_results.h"
#include "lab/timing/task_times.h"

namespace listcast::lab {

inline constexpr std::string_view kSummarySuffix = ".summary.gz";

struct MachineSummary {
  size_t machine = 0;
  // In the order of Scenario::expect. Empty on a machine without participants.
  std::vector<check::Measurement> measurements;
  // Enough for the metrics that span machines: faults, drops, verdicts, loads and validity.
  std::vector<history::Event> events;
  std::vector<CallResult> calls;
  // Empty in a scenario without phases.
  timing::PhaseTimes times;
};

MachineSummary summarize_history(const Scenario& scenario, size_t machine,
                                 const history::History& history, size_t thread_count);

// These throw std::runtime_error, naming the file.
void save_summary(const MachineSummary& summary, const std::filesystem::path& path);
MachineSummary load_summary(const std::filesystem::path& path);

}  // namespace listcast::lab
