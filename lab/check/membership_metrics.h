// The metrics about requests, rosters and the final directory state.
#pragma once

#include <functional>

#include "lab/check/measurement.h"
#include "lab/check/run_model.h"

namespace listcast::lab::check {

// How long `member` took to apply a change after its author had the acknowledgement.
struct AppliedChange {
  const Member& author;
  const Operation& change;
  const Member& member;
  double wait_ms;
};

// Visits the changes that were acknowledged in `window`, at the members that `expectation` admits.
void visit_applied_changes(const RunModel& model, const Expectation& expectation,
                           const Interval& window,
                           const std::function<void(const AppliedChange&)>& visit);

Measurement measure_apply_delay(const RunModel& model, const Expectation& expectation);
// join_ack_p99_ms and membership_read_p99_ms.
Measurement measure_success_delay(const RunModel& model, const Expectation& expectation);
Measurement measure_join_response(const RunModel& model, const Expectation& expectation);

Measurement count_regressions(const RunModel& model, const Expectation& expectation);
Measurement count_lost_changes(const RunModel& model, const Expectation& expectation);
Measurement count_unrequested_removals(const RunModel& model, const Expectation& expectation);
Measurement count_acknowledged_joins(const RunModel& model, const Expectation& expectation);
Measurement count_applied_refusals(const RunModel& model, const Expectation& expectation);

// A join, a leave or a change of the source filter.
bool is_change(const Operation& operation);
bool is_source_change(const Operation& operation);
// The longest part of `wait` outside `exemption`, or nothing if all of it is exempt. An exemption
// ends kSettleNs after the recovery, and a wait that outlasts it counts from that recovery.
std::optional<double> get_wait_ms(const Interval& wait, const IntervalSet& exemption);
// Such as "request 2 at 1.500 s of participant 7 (incarnation 12, call 3)".
std::string format_operation(const Member& member, const Operation& operation);

}  // namespace listcast::lab::check
