// A cluster file in transit: compressed, and signed by the directory.
#pragma once

#include <string>

#include "cluster/cluster_keys.h"
#include "cluster/versioned_config.h"

namespace listcast::fleet {

// The limit of an HTTP request's body.
inline constexpr size_t kMaxCompressedSize = size_t{64} * 1024;

struct ServedConfig {
  cluster::VersionedConfig file;
  // Otherwise the directory node knows of no stored file, and this is the one that it runs.
  bool is_stored = true;
};

std::string compress_config(const cluster::VersionedConfig& file);
// Returns a file that is its own base. Throws cluster::ConfigError.
cluster::VersionedConfig decompress_config(std::string_view bytes);

// Returns a digest in hexadecimal.
std::string hash_bytes(std::string_view bytes);

// Signs with each directory key and admin token of `keys`.
std::string sign_config(const ServedConfig& served, const cluster::ClusterKeys& keys);

// Requires a signature by a directory key of `current`. If that is null, it requires one with the
// admin token of `keys`, or with their gateway key if they have none. Throws cluster::ConfigError.
ServedConfig open_signed_config(std::string_view bytes, const cluster::ClusterConfig* current,
                                const cluster::ClusterKeys& keys);

}  // namespace listcast::fleet
