#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/cluster_config.h"

namespace listcast::cluster {

// A node's configuration: its cluster file, or a later revision from the directory. It keeps that
// in the node's data directory, so the node restarts without the directory. Thread-safe.
class ConfigSource {
 public:
  // Either path may be empty. Throws ConfigError if the data directory has an invalid copy.
  ConfigSource(std::filesystem::path cluster_file, const std::filesystem::path& data_directory);

  // Reads the cluster file again. Throws ConfigError, also if there is no configuration at all.
  ClusterConfig load_config();
  // Returns the latest result of load_config or adopt_config, or else the copy, or else null.
  std::shared_ptr<const ClusterConfig> get_config() const;
  // Takes a file from the directory. Logs a failure to write the copy.
  void adopt_config(ClusterConfig config);

 private:
  const std::filesystem::path cluster_file_;
  const std::filesystem::path copy_file_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterConfig> followed_config_;
  std::shared_ptr<const ClusterConfig> config_;
};

}  // namespace listcast::cluster
