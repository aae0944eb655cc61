#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "cluster/cluster_keys.h"
#include "cluster/config_error.h"

namespace listcast::cluster {

// Parses the text of a keys file. Any list may be absent, so call require_keys before use. Throws
// ConfigError.
ClusterKeys parse_cluster_keys(std::string_view text, std::string_view source_name = "keys");
std::string format_cluster_keys(const ClusterKeys& keys);

// Throws ConfigError, also if users other than the owner and group have access to the file.
ClusterKeys load_cluster_keys(const std::filesystem::path& path);
// Replaces the file atomically. A new file has mode 0600.
void save_cluster_keys(const std::filesystem::path& path, const ClusterKeys& keys);

}  // namespace listcast::cluster
