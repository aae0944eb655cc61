#pragma once

#include <string>

#include "lab/scenario/scenario.h"

namespace listcast::lab {

// A relay's CPU use is idle_core_count + packet_cost_us for each media packet that it receives or
// sends. Both come from measurements at a similar load per relay, because batching depends on it.
struct RelayCosts {
  double packet_cost_us = 0;
  double idle_core_count = 0;
};

// Places the scenario's initial calls with the product's placement code, and returns a table of the
// load on each site's relays. It starts no process.
std::string format_capacity_model(const Scenario& scenario, const RelayCosts& costs);

}  // namespace listcast::lab
