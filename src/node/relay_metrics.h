#pragma once

#include "admin/metrics_writer.h"
#include "node/relay_api.h"
#include "telemetry/api_format.h"

namespace listcast::node {

// The sum over a relay's threads.
struct RelayState {
  telemetry::Snapshot snapshot;
  RelayThreadStatus threads;
  RelayHostStatus host;
  bool is_draining = false;
};

// Labels name relays and reasons only, so a relay has a fixed number of series per neighbor.
void write_relay_metrics(RelayId relay, const RelayState& state, const telemetry::ApiFormat& format,
                         admin::MetricsWriter& writer);

}  // namespace listcast::node
