#pragma once

#include "lab/scenario/scenario.h"

namespace listcast::lab {

// Sites 0 to 2 have relays 0 to 5, two each, and directory nodes 6 to 8.
inline Scenario load_reference_scenario() {
  return load_scenario(SCENARIO_DIRECTORY "/reference.json");
}

}  // namespace listcast::lab
