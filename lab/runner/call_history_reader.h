#pragma once

#include "lab/layout/participant_addresses.h"
#include "lab/load/event_recorder.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

// Records the monitor's history of each call, if `scenario` has a metric that needs it.
void record_call_histories(const Scenario& scenario, const Workload& workload,
                           const Cluster& cluster, const ParticipantAddresses& addresses,
                           EventRecorder& events);

}  // namespace listcast::lab
