#pragma once

#include "node/node_options.h"

namespace listcast::node {

// Runs one relay until SIGINT, or until the drain that SIGTERM or the HTTP API starts has
// finished. SIGHUP reloads the cluster and keys files. Throws if the relay cannot start.
void run_relay(const NodeOptions& options);

}  // namespace listcast::node
