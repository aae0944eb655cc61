// The directory in which `listcast up` keeps a cluster's files, data and logs.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "io/file_descriptor.h"

namespace listcast::cli {

// Excludes another `up` from `directory` for as long as the result is open.
io::FileDescriptor lock_state_directory(const std::filesystem::path& directory);

std::filesystem::path get_node_data_directory(const std::filesystem::path& directory,
                                              const std::string& node_name);
std::filesystem::path get_node_log_file(const std::filesystem::path& directory,
                                        const std::string& node_name);

// Writes livekit.env, which points LiveKit's SDKs to the first gateway. Removes it if there is
// none.
void write_livekit_environment(const std::filesystem::path& directory,
                               const cluster::ClusterConfig& config);

// Returns the path of a backend file whose webhook has LiveKit's format.
std::filesystem::path write_livekit_backend_file(const std::filesystem::path& directory,
                                                 const std::string& webhook_url);

// Writes a new cluster's files, and removes the cluster that an earlier call wrote, with its data
// and logs. Throws a CommandError, having changed nothing, if any other file would be replaced.
void replace_generated_cluster(const std::filesystem::path& directory,
                               const cluster::ClusterConfig& config,
                               const cluster::ClusterKeys& keys);

}  // namespace listcast::cli
