// The operator's cluster file, and its copy of what was last applied or fetched.
#pragma once

#include <filesystem>

#include "cluster/cluster_keys.h"
#include "cluster/versioned_config.h"

namespace listcast::cli {

class OperatorFile {
 public:
  // Throws cluster::ConfigError.
  explicit OperatorFile(std::filesystem::path path);

  const cluster::VersionedConfig& get_file() const { return file_; }
  // Returns the revision that was last applied or fetched, if the copy exists.
  const std::optional<cluster::ClusterConfig>& get_base() const { return base_; }

  // Call it before the file may reach the directory, by an apply or as a copy.
  void record_submission() const;
  // The latest submission that `stored` includes becomes the base. Otherwise an edit that
  // undoes it would look like none.
  void update_base(const cluster::VersionedConfig& stored);

  // Returns `stored` with the edits since the last apply or fetch. Requires get_base. Throws
  // cluster::ConfigError for a conflict.
  cluster::ClusterConfig merge_edits(const cluster::ClusterConfig& stored) const;
  // Returns what the nodes run once they have this file's edits, whether applied or copied.
  cluster::ClusterConfig find_expected_config(const cluster::ClusterKeys& keys);
  // Replaces the file with `config`, which is `stored` or an edit of it.
  void save_config(const cluster::ClusterConfig& config,
                   const cluster::ClusterConfig& stored) const;

 private:
  const std::filesystem::path path_;
  const cluster::VersionedConfig file_;
  std::optional<cluster::ClusterConfig> base_;
  // Whether `base_` is later than its file.
  bool is_base_updated_ = false;
};

// Replaces the content of an operator's file, and records both versions as submissions.
void save_edit(const std::filesystem::path& path, const cluster::ClusterConfig& config);

}  // namespace listcast::cli
