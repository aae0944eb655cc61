// The directory in which `listcast up` keeps a cluster's files, data and logs.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "io/file_descriptor.h"

namespace listcast::cli {

struct BackendOptions {
  // 0 for no backend API.
  uint16_t api_port = 0;
  // At most one is not empty.
  std::string webhook_url;
  std::string livekit_webhook_url;
};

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

// Writes a backend file, and backend.env with its URL and secrets, which follow from the admin
// token. Returns the path of the former. Without any of `options`, removes both and returns an
// empty path.
std::filesystem::path write_backend_files(const std::filesystem::path& directory,
                                          const cluster::ClusterConfig& config,
                                          const BackendOptions& options);

// Writes a new cluster's files, and removes the cluster that an earlier call wrote, with its data
// and logs. Throws a CommandError, having changed nothing, if any other file would be replaced.
void replace_generated_cluster(const std::filesystem::path& directory,
                               const cluster::ClusterConfig& config,
                               const cluster::ClusterKeys& keys);

}  // namespace listcast::cli
