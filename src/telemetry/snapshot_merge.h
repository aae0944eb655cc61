#pragma once

#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Adds one worker's snapshot to `total`. Workers carry disjoint calls over the same links, so
// counters add up, and their active verdicts on one hop become one verdict.
void merge_snapshot(const Snapshot& worker, Snapshot& total);

}  // namespace listcast::telemetry
