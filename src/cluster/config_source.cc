#include "cluster/config_source.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/config_error.h"
#include "cluster/reload.h"

namespace listcast::cluster {
namespace {

constexpr const char* kFollowedFileName = "followed-cluster.toml";
constexpr const char* kMergeBaseFileName = "merge-base.toml";

FilePointer load_file(const std::filesystem::path& path) {
  return path.empty() ? nullptr : std::make_shared<VersionedConfig>(load_versioned_config(path));
}

FilePointer load_data_file(const std::filesystem::path& data_directory, const char* name) {
  std::error_code error;
  if (data_directory.empty() || !std::filesystem::exists(data_directory / name, error))
    return nullptr;
  return load_file(data_directory / name);
}

bool is_same_file(const FilePointer& left, const FilePointer& right) {
  return left == right || (left && right && *left == *right);
}

// Release 0.6.0 wrote no base, and ran whichever file had the higher revision.
void migrate_files(NodeFiles& files) {
  files.followed = std::make_shared<VersionedConfig>(make_base_config(files.followed->config));
  if (!files.installed || !files.installed->base.digest.empty()) return;
  // The operator's file may lack others' changes of its own revision, so it gets no base here.
  files.merge_base = files.installed->config.revision < files.followed->config.revision
                         ? files.installed
                         : files.followed;
}

}  // namespace

ConfigSource::ConfigSource(std::filesystem::path cluster_file, std::filesystem::path data_directory,
                           std::string node_name)
    : cluster_file_(std::move(cluster_file)),
      data_directory_(std::move(data_directory)),
      node_name_(std::move(node_name)),
      written_merge_base_(load_data_file(data_directory_, kMergeBaseFileName)) {
  NodeFiles& files = state_.files;
  files = {load_file(cluster_file_), written_merge_base_,
           load_data_file(data_directory_, kFollowedFileName)};
  if (files.followed && files.followed->base.digest.empty()) migrate_files(files);
  if (files.installed || files.followed)
    state_.config = std::make_shared<ClusterConfig>(select_checked_config(files).config);
}

ConfigSource::State ConfigSource::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

NodeFiles ConfigSource::replace_followed_file(NodeFiles files, FilePointer followed) const {
  if (!files.installed || files.followed == followed)
    return {files.installed, files.merge_base, followed};
  // The file that is replaced may be the installed one's base.
  if (const Selection selection = select_checked_config(files); selection.refusal.empty())
    files.merge_base = selection.merge_base;
  // The first stored file was made from a copied one, which replaces all earlier copies.
  if (!files.followed && files.merge_base && followed && !followed->merged_files.empty() &&
      files.installed->config.revision < followed->merged_files.front().revision)
    files.merge_base = files.installed;
  files.followed = std::move(followed);
  return files;
}

Selection ConfigSource::select_checked_config(const NodeFiles& files) const {
  if (files.installed && files.followed &&
      files.installed->config.name != files.followed->config.name) {
    throw ConfigError(fmt::format("{} is of cluster {:?}, but {} is of {:?}",
                                  cluster_file_.string(), files.installed->config.name,
                                  (data_directory_ / kFollowedFileName).string(),
                                  files.followed->config.name));
  }
  return select_config(files, node_name_);
}

Selection ConfigSource::preview_config(FilePointer followed) const {
  return select_checked_config(replace_followed_file(get_state().files, std::move(followed)));
}

void ConfigSource::adopt_config(FilePointer followed) {
  const NodeFiles files = replace_followed_file(get_state().files, std::move(followed));
  commit_files(files, select_checked_config(files));
}

void ConfigSource::store_config(const VersionedConfig& followed) {
  const std::lock_guard lock(disk_mutex_);
  write_file(kFollowedFileName, followed);
}

void ConfigSource::offer_config(FilePointer followed) {
  const std::lock_guard lock(mutex_);
  state_.offer = std::move(followed);
  state_.is_offer_refused = false;
}

ClusterConfig ConfigSource::load_config() const {
  const std::lock_guard lock(mutex_);
  if (!state_.config) throw ConfigError("the node has no cluster file");
  return candidate_ ? *candidate_ : *state_.config;
}

void ConfigSource::run_reload(const std::function<void()>& reload) {
  const State state = get_state();
  const FilePointer followed = state.offer ? state.offer : state.files.followed;
  const auto try_reload = [&](const NodeFiles& files) {
    try {
      reload_files(files, reload);
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  NodeFiles files{nullptr, state.files.merge_base, state.files.followed};
  try {
    files.installed = load_file(cluster_file_);
    reload_files(replace_followed_file(files, followed), reload);
  } catch (const std::runtime_error&) {
    const bool is_replaced = !is_same_file(files.installed, state.files.installed);
    if (!state.offer || (is_replaced && try_reload(replace_followed_file(state.files, followed))))
      throw;
    std::unique_lock lock(mutex_);
    state_.is_offer_refused = state_.offer == state.offer;
    lock.unlock();
    if (!is_replaced || !files.installed || !try_reload(files)) throw;
  }
}

void ConfigSource::reload_files(const NodeFiles& files, const std::function<void()>& reload) {
  const FilePointer previous = get_state().files.installed;
  Selection selection = select_checked_config(files);
  if (!is_same_file(files.installed, previous)) {
    if (!files.followed || files.installed->base == previous->base)
      check_edit(previous->config, files.installed->config);
    if (!selection.refusal.empty())
      throw ConfigError(fmt::format("{}: {}", cluster_file_.string(), selection.refusal));
  } else if (!selection.refusal.empty() && !get_state().offer &&
             selection.source == Selection::Source::kSingleFile) {
    throw ConfigError(fmt::format("{}: {}", cluster_file_.string(), selection.refusal));
  }
  const auto set_candidate = [this](std::shared_ptr<const ClusterConfig> config) {
    const std::lock_guard lock(mutex_);
    candidate_ = std::move(config);
  };
  set_candidate(std::make_shared<ClusterConfig>(selection.config));
  const absl::Cleanup clear_candidate = [&] { set_candidate(nullptr); };
  reload();
  commit_files(files, std::move(selection));
}

// If the power fails between the two writes, select_config derives the same merge base again.
void ConfigSource::commit_files(NodeFiles files, Selection selection) {
  const std::lock_guard disk_lock(disk_mutex_);
  if (std::exchange(logged_refusal_, selection.refusal) != selection.refusal &&
      !selection.refusal.empty() && files.merge_base)
    spdlog::error("{} is not in effect: {}", cluster_file_.string(), selection.refusal);
  const auto write_merge_base = [&](const FilePointer& merge_base) {
    if (merge_base && !is_same_file(std::exchange(written_merge_base_, merge_base), merge_base))
      write_file(kMergeBaseFileName, *merge_base);
  };
  const State previous = get_state();
  if (files.followed != previous.files.followed && files.followed) {
    // The file that is replaced may be the only copy of the merge base.
    write_merge_base(files.merge_base);
    write_file(kFollowedFileName, *files.followed);
  }
  write_merge_base(files.merge_base = selection.merge_base);
  const std::lock_guard lock(mutex_);
  if (state_.offer == files.followed) state_ = {};
  state_.files = std::move(files);
  state_.config = std::make_shared<ClusterConfig>(std::move(selection.config));
}

void ConfigSource::write_file(const char* name, const VersionedConfig& file) const {
  if (data_directory_.empty()) return;
  try {
    std::filesystem::create_directories(data_directory_);
    save_versioned_config(data_directory_ / name, file);
  } catch (const std::system_error& error) {
    spdlog::error("a restart would lose revision {}: {}", file.config.revision, error.what());
  }
}

}  // namespace listcast::cluster
