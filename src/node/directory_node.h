#pragma once

#include <string>

#include "node/node_options.h"

namespace listcast::node {

struct DirectoryOptions {
  // Separates the restart markers of clusters that share a name and a machine.
  std::string marker_scope;
  // Empty for a node without a backend API and a webhook.
  std::filesystem::path backend_file;
  // Whether the [api] of that file is left to another node of this host.
  bool skips_backend_api = false;
};

// Runs one directory node until SIGINT or SIGTERM. SIGHUP reloads its files. Throws if the node
// cannot start.
void run_directory(const NodeOptions& options, const DirectoryOptions& directory_options = {});

}  // namespace listcast::node
