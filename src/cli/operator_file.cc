#include "cli/operator_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/common_options.h"
#include "cluster/cluster_file.h"
#include "cluster/config_selection.h"
#include "cluster/merge.h"
#include "fleet/config_client.h"

namespace listcast::cli {

using cluster::ClusterConfig;
using cluster::VersionedConfig;

namespace {

std::filesystem::path get_submitted_file(const std::filesystem::path& cluster_file) {
  return cluster_file.string() + ".submitted";
}

}  // namespace

OperatorFile::OperatorFile(std::filesystem::path path)
    : path_(std::move(path)), file_(cluster::load_versioned_config(path_)) {
  if (std::filesystem::exists(get_base_file(path_)))
    base_ = cluster::load_cluster_config(get_base_file(path_));
  // An apply or fetch was interrupted, or the file is a node's.
  if (!file_.is_edited() && file_.config.revision == file_.base.revision &&
      (base_ ? base_->revision < file_.base.revision : file_.base.revision > 0))
    base_ = file_.config;
}

void OperatorFile::record_submission() const {
  if (!base_ || *base_ == file_.config) return;
  if (is_base_updated_) cluster::save_versioned_config(get_base_file(path_), {*base_, file_.base});
  cluster::save_versioned_config(get_submitted_file(path_), file_);
}

void OperatorFile::update_base(const VersionedConfig& stored) {
  if (!base_ || !std::filesystem::exists(get_submitted_file(path_))) return;
  VersionedConfig submitted = cluster::load_versioned_config(get_submitted_file(path_));
  if (std::ranges::count(stored.merged_files, cluster::compute_version(submitted.config)) == 0 ||
      submitted.config.revision < base_->revision)
    return;
  base_ = std::move(submitted.config);
  is_base_updated_ = true;
}

ClusterConfig OperatorFile::merge_edits(const ClusterConfig& stored) const {
  if (file_.config.revision < base_->revision) {
    throw cluster::ConfigError(fmt::format(
        "{} has revision {}, but revision {} has been applied; to return to this file's content, "
        "set `revision = {}` in it",
        path_.string(), file_.config.revision, base_->revision, base_->revision + 1));
  }
  return cluster::merge_changes(*base_, file_.config, stored);
}

ClusterConfig OperatorFile::find_expected_config(const cluster::ClusterKeys& keys) {
  std::optional<VersionedConfig> stored;
  try {
    stored = fleet::fetch_stored_config(file_.config, keys);
  } catch (const std::runtime_error&) {
    // The nodes may work without the directory.
    return file_.config;
  }
  if (!stored) return file_.config;
  update_base(*stored);
  const bool is_later = stored->config.revision > file_.config.revision;
  if (base_ && file_.config.revision < base_->revision) return stored->config;
  const cluster::Selection selection = cluster::select_config(
      {std::make_shared<VersionedConfig>(file_),
       base_ ? std::make_shared<VersionedConfig>(*base_, file_.base) : nullptr,
       std::make_shared<VersionedConfig>(*stored)},
      "");
  const bool has_known_edits = base_ || (!file_.base.digest.empty() && file_.is_edited());
  return selection.refusal.empty() || (is_later && !has_known_edits) ? selection.config
                                                                     : file_.config;
}

void OperatorFile::save_config(const ClusterConfig& config, const ClusterConfig& stored) const {
  const VersionedConfig base = cluster::make_base_config(stored);
  // With the base first, a crash in between would make the next apply undo the cluster's changes.
  cluster::rebase_config_file(path_, {config, base.base}, path_.string() + ".previous");
  cluster::save_versioned_config(get_base_file(path_), base);
  std::filesystem::remove(get_submitted_file(path_));
}

}  // namespace listcast::cli
