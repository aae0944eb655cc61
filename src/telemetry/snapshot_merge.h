#pragma once

#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Adds one thread's snapshot to `total`, starting with the primary thread's.
void merge_snapshot(const Snapshot& thread, Snapshot& total);

}  // namespace listcast::telemetry
