#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "cluster/cluster_config.h"
#include "cluster/config_error.h"

namespace listcast::cluster {

// Parses and validates the text of a cluster file. `source_name` starts each error message. Throws
// ConfigError.
ClusterConfig parse_cluster_config(std::string_view text, std::string_view source_name = "cluster");
std::string format_cluster_config(const ClusterConfig& config);

// Throws ConfigError.
ClusterConfig load_cluster_config(const std::filesystem::path& path);
// Validates `config` and replaces the file atomically. Throws ConfigError.
void save_cluster_config(const std::filesystem::path& path, const ClusterConfig& config);

}  // namespace listcast::cluster
