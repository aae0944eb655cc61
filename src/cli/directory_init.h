#pragma once

#include <optional>
#include <string>

#include "cli/directory_nodes.h"

namespace listcast::cli {

// Waits up to `timeout` for all nodes to answer, and creates an empty directory on their disks. If
// one has data, it changes nothing and returns that node's name. Can be repeated after an error.
std::optional<std::string> initialize_directory(const DirectoryNodes& nodes, Duration timeout);

}  // namespace listcast::cli
