// A cluster file in transit: compressed, and signed by the directory.
#pragma once

#include <string>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"

namespace listcast::fleet {

std::string compress_config(const cluster::ClusterConfig& config);
// Throws cluster::ConfigError.
cluster::ClusterConfig decompress_config(std::string_view bytes);

// Returns a digest in hexadecimal.
std::string hash_bytes(std::string_view bytes);

// `keys` are a directory node's.
std::string sign_config(const cluster::ClusterConfig& config, const cluster::ClusterKeys& keys);

// Requires a signature by a directory key of `current`. If that is null, it requires one with the
// admin token of `keys`, or with their gateway key if they have none. Throws cluster::ConfigError.
cluster::ClusterConfig open_signed_config(std::string_view bytes,
                                          const cluster::ClusterConfig* current,
                                          const cluster::ClusterKeys& keys);

}  // namespace listcast::fleet
