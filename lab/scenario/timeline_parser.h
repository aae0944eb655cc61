#pragma once

#include "lab/scenario/json_field.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

// Parses the timed steps of the file `root`: faults, churn and NAT rebindings. `scenario` already
// holds the sites, groups and link classes that they name.
void parse_timeline(const JsonField& root, Scenario& scenario);

// The index of the fault whose id is the string `field`.
size_t get_fault_index(const JsonField& field, const std::vector<Fault>& faults);

}  // namespace listcast::lab
