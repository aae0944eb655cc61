#include "cli/operator_file.h"

#include <fmt/format.h>

#include <set>

#include "cli/common_options.h"
#include "cluster/cluster_file.h"
#include "cluster/config_selection.h"
#include "cluster/merge.h"
#include "fleet/config_client.h"

namespace listcast::cli {

using cluster::ClusterConfig;
using cluster::VersionedConfig;

namespace {

// The directory lists as many merged files.
constexpr size_t kMaxSubmissionCount = 64;

std::filesystem::path get_submission_directory(const std::filesystem::path& cluster_file) {
  return cluster_file.string() + ".submitted";
}

// The names sort by revision.
std::filesystem::path get_submitted_file(const std::filesystem::path& cluster_file,
                                         const cluster::ConfigVersion& version) {
  return get_submission_directory(cluster_file) /
         fmt::format("{:010}-{}.toml", version.revision,
                     fleet::hash_bytes(version.digest).substr(0, 16));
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
  const std::filesystem::path directory = get_submission_directory(path_);
  std::filesystem::create_directory(directory);
  std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(directory), {});
  for (; paths.size() >= kMaxSubmissionCount; paths.erase(paths.begin()))
    std::filesystem::remove(*paths.begin());
  cluster::save_versioned_config(get_submitted_file(path_, cluster::compute_version(file_.config)),
                                 file_);
}

void OperatorFile::update_base(const VersionedConfig& stored) {
  if (!base_) return;
  for (const cluster::ConfigVersion& version : stored.merged_files) {
    const std::filesystem::path path = get_submitted_file(path_, version);
    if (version.revision < base_->revision || !std::filesystem::exists(path)) continue;
    base_ = cluster::load_cluster_config(path);
    is_base_updated_ = true;
  }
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
  // The directory may yet store a copy of the remaining edits.
  if (config == stored || base.base != file_.base)
    std::filesystem::remove_all(get_submission_directory(path_));
}

void save_edit(const std::filesystem::path& path, const ClusterConfig& config) {
  // The operator may copy either file to the nodes, and load it there by a signal or a restart.
  OperatorFile(path).record_submission();
  cluster::save_edited_config(path, config);
  OperatorFile(path).record_submission();
}

}  // namespace listcast::cli
