#pragma once

#include "cli/directory_nodes.h"

namespace listcast::cli {

// Installs each shard on all its replicas, and returns the indexes of those that it has restored.
// The others got a majority meanwhile, and are unchanged. Throws admin::HttpError if a node fails.
std::vector<uint32_t> install_shards(
    const DirectoryNodes& nodes, const std::vector<directory::ShardInstallation>& installations);

}  // namespace listcast::cli
