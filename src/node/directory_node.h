#pragma once

#include <filesystem>

#include "node/node_options.h"

namespace listcast::node {

// Must be on a file system that a reboot erases, outside the data directory.
inline const std::filesystem::path kDefaultMarkerDirectory = "/dev/shm";

// Runs one directory node until SIGINT or SIGTERM. SIGHUP reloads the cluster and keys files.
// `marker_directory` holds the file that proves the disk current after a process restart. Throws if
// the node cannot start.
void run_directory(const NodeOptions& options,
                   const std::filesystem::path& marker_directory = kDefaultMarkerDirectory);

}  // namespace listcast::node
