#pragma once

#include "experiments/send_path/trial.h"

namespace listcast::send_path {

// The relay's own send path: link::Endpoint, with a queue, a timer and repair entries per receiver.
// It prefetches as relay::RelayCore does, and has no routing, shedding or telemetry.
Variant create_queue_variant();

}  // namespace listcast::send_path
