// The quality of each call by itself, so that a merge can leave out the calls of late machines.
#pragma once

#include <set>

#include "lab/check/measurement.h"
#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

struct CallResult {
  // Every relay that carried its media.
  std::set<std::string> relays;
  // In the order of Scenario::expect, without evidence. Only those of is_call_quality have a value.
  std::vector<check::Measurement> measurements;
};

// Whether the metric is about the delivery or the delay of media, which a late machine worsens.
bool is_call_quality(Metric metric);

// Leaves out the calls without media.
std::vector<CallResult> measure_calls(const Scenario& scenario, const history::History& history,
                                      size_t thread_count);

}  // namespace listcast::lab
