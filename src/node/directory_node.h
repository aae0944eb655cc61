#pragma once

#include <string>

#include "node/node_options.h"

namespace listcast::node {

// Runs one directory node until SIGINT or SIGTERM. SIGHUP reloads the cluster and keys files.
// `marker_scope` separates the restart markers of clusters that share a name and a machine. Throws
// if the node cannot start.
void run_directory(const NodeOptions& options, const std::string& marker_scope = "");

}  // namespace listcast::node
