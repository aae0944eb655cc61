// Runs the real relay, directory and client cores under the random faults of one seed.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "lab/check/checker.h"
#include "tests/sim/disk.h"
#include "tests/sim/plan.h"

namespace listcast::sim {

struct Cluster;
class Faults;

struct SimulationOptions {
  uint64_t seed = 1;
  bool is_traced = false;  // Prints every fault, request, roster and gap.
  DiskDefect disk_defect = DiskDefect::kNone;
  // For a scripted run: changes the drawn plan, and schedules faults in place of the random ones.
  std::function<void(Plan&)> edit_plan;
  std::function<void(Cluster&, Faults&)> schedule_faults;
};

struct SimulationResult {
  void add_checks(const std::vector<lab::check::CheckResult>& checks);

  Profile profile = Profile::kMixedFaults;
  std::vector<std::string> failures;  // Each starts with the promise that it breaks.
  uint64_t traffic_hash = 0;          // Equal for equal options.
  // By promise and metric: whether any of its checks had something to measure.
  std::map<std::string, bool> exercised_checks;
  size_t fault_count = 0;
  size_t request_count = 0;
  double max_gap_ms = 0;  // With the profiles that limit it.
  std::string max_gap_evidence;
  double max_uplink_load_ratio = 0;  // With Profile::kFallback.
};

SimulationResult run_simulation(const SimulationOptions& options);

}  // namespace listcast::sim
