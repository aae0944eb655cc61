#pragma once

#include <string>
#include <string_view>

#include "cluster/cluster_config.h"
#include "cluster/config_error.h"

namespace listcast::cluster {

inline constexpr size_t kMaxNameSize = 63;
inline constexpr size_t kMaxSiteCount = 255;
inline constexpr uint32_t kMaxRelayWeight = 1000;
inline constexpr uint32_t kMaxShardCount = 1024;

// Throws KeyError for the first value that is out of range or contradicts another.
void validate_cluster_config(const ClusterConfig& config);

// Checks only what a client core reads: no peer or admin address, gateway or monitor.
void validate_client_config(const ClusterConfig& config);

// Checks only the name and the [relay] and [directory] tables.
void validate_settings(const ClusterConfig& config);

// Throws KeyError if two regions differ only in letter case or punctuation, which would silently
// separate their sites. Loading a cluster file does not check this.
void check_region_spelling(const ClusterConfig& config);

// Throws KeyError unless `name` is safe as a file name, metric label and URL path segment.
void validate_name(const std::string& key_path, std::string_view name);

}  // namespace listcast::cluster
