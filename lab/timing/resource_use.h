// What the machines and their processes did in each period, by the kernel's counters.
#pragma once

#include <string>
#include <vector>

#include "lab/check/intervals.h"
#include "lab/history/history.h"

namespace listcast::lab::timing {

struct Period {
  std::string name;
  check::Interval time;
};

// These return Markdown tables, by period and role.
std::string format_process_use(const history::History& history, const std::vector<Period>& periods);
std::string format_machine_use(const history::History& history, const std::vector<Period>& periods);
std::string format_link_use(const history::History& history, const std::vector<Period>& periods);

// Such as "machine 7 (62% busy, 3% steal)".
std::string describe_machine(const history::History& history, size_t machine,
                             const check::Interval& time);

}  // namespace listcast::lab::timing
