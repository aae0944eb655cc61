// The metrics that compare the operator API's verdicts with the drops that really happened.
#pragma once

#include <map>
#include <vector>

#include "lab/check/drop_index.h"
#include "lab/check/measurement.h"

namespace listcast::lab::check {

// The faults that an attribution_delay_max_s expectation is about: those of its filter, or else
// every link_loss and relay_overload that starts in its window.
std::vector<const FaultSpan*> get_attributed_spans(const RunModel& model,
                                                   const Expectation& expectation);

// By fault: when the first flow that used it began to have sustained loss end to end.
using FlowLosses = std::map<size_t, int64_t>;

Measurement measure_attribution_delay(const RunModel& model, const Expectation& expectation,
                                      const DropIndex& drops, const FlowLosses& flow_losses);
// false_blame_count and adjacent_link_blame_count.
Measurement count_wrong_verdicts(const RunModel& model, const Expectation& expectation,
                                 const DropIndex& drops);

}  // namespace listcast::lab::check
