// Checks that the membership of each call behaves like one register that changes atomically.
//
// Every answer carries a roster version, so the versions propose the linearization and no search is
// needed. It remains to check that they respect real time, that each names one roster, and that
// the rosters in version order are what the requests produce.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "directory/replica.h"
#include "lab/check/run_model.h"

namespace listcast::sim {

struct AdminOperation {
  directory::AdminRequest::Action action{};
  uint32_t call = 0;
  uint32_t participant = 0;  // Of a kick.
  int64_t request_ns = 0;
  bool is_refused = false;                     // It is known to have changed nothing.
  std::optional<lab::history::Roster> roster;  // The answer, with its time.
};

// Returns a description of each violation.
std::vector<std::string> check_linearizability(const lab::check::RunModel& model,
                                               const std::vector<AdminOperation>& admin_operations);

}  // namespace listcast::sim
