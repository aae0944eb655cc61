#include <fmt/format.h>

#include <CLI/App.hpp>
#include <set>

#include "admin/visit_concurrently.h"
#include "cli/backup_files.h"
#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/restored_config.h"
#include "cli/shard_installer.h"
#include "cluster/reload.h"
#include "directory/restore.h"
#include "fleet/config_store.h"
#include "monitor/shard_health.h"

namespace listcast::cli {
namespace {

using directory::Backup;
using directory::BackupError;
using monitor::NodeReport;
using Reports = std::vector<NodeReport>;

std::set<uint32_t> list_stopped_shards(const Reports& reports) {
  std::set<uint32_t> indexes;
  for (const NodeReport& report : reports) {
    if (!has_disk_report(report)) continue;
    for (const nlohmann::json& shard : report.status.at("stopped_shards")) {
      if (list_serving_nodes(reports, shard.at("index")).empty())
        indexes.insert(shard.at("index").get<uint32_t>());
    }
  }
  return indexes;
}

// Whether a node that the cluster file no longer has is all that some node's shards wait for.
bool awaits_only_removed_node(const cluster::ClusterConfig& config, const Reports& reports) {
  bool is_awaited = false;
  for (const NodeReport& report : reports) {
    for (const nlohmann::json& peer : report.status.at("peers")) {
      if (peer.at("blocked_shard_count") == 0) continue;
      if (cluster::find_node(config.directories, peer.at("name").get<std::string>()) != nullptr)
        return false;
      is_awaited = true;
    }
  }
  return is_awaited;
}

std::optional<size_t> find_foreign_disk(const Reports& reports) {
  for (size_t index = 0; index < reports.size(); ++index) {
    if (monitor::diagnose_foreign_disk(reports, index)) return index;
  }
  return std::nullopt;
}

// Returns once every node runs, and each shard is either available or stopped, or has waited for a
// removed node throughout `timeout`. A shard that only recovers would lose what its disks hold.
Reports wait_for_stops(const DirectoryNodes& nodes, Duration timeout) {
  const auto count_undecided_shards = [&](const Reports& reports) {
    return nodes.list_unavailable_shards(reports).size() - list_stopped_shards(reports).size();
  };
  Reports reports = nodes.wait_for_reports(
      [&](const Reports& latest) {
        return std::ranges::all_of(latest, has_disk_report) &&
               (count_undecided_shards(latest) == 0 || find_foreign_disk(latest));
      },
      timeout);
  nodes.require_disk_reports(reports);
  if (const std::optional<size_t> index = find_foreign_disk(reports)) {
    throw CommandError(ExitCode::kCheckFailed,
                       fmt::format("the disks of {} and a peer are of different directories; "
                                   "restart the wrong one with an empty data directory first",
                                   nodes.get_name(*index)));
  }
  for (size_t index = 0; index < reports.size(); ++index) {
    // A node with an empty disk has missed the registrations.
    if (reports[index].status.value("directory_fingerprint", "") ==
            cluster::compute_directory_fingerprint(nodes.get_config()) ||
        reports[index].status.at("cluster_fingerprint") ==
            cluster::compute_fingerprint(nodes.get_config()))
      continue;
    throw CommandError(ExitCode::kCheckFailed,
                       fmt::format("{} runs on another cluster file; distribute this one first",
                                   nodes.get_name(index)));
  }
  if (const size_t count = count_undecided_shards(reports);
      count > 0 && !awaits_only_removed_node(nodes.get_config(), reports)) {
    throw CommandError(ExitCode::kUnavailable,
                       fmt::format("{} shards are still recovering, or wait for a node that their "
                                   "replicas do not reach; see `listcast status`",
                                   count));
  }
  return reports;
}

// Also fills `ancestors`, by shard.
Backup read_surviving_disks(const DirectoryNodes& nodes, const Reports& reports,
                            std::vector<std::optional<uint64_t>>& ancestors) {
  Backup backup = describe_directory(nodes.get_config(), reports);
  const std::vector<uint32_t> indexes = nodes.list_unavailable_shards(reports);
  for (const uint32_t index : indexes) backup.shards[index] = {};
  const auto read_shard = [&](size_t position) {
    // A node that a step has moved the shard from may still hold it.
    std::vector<directory::ShardSnapshot> snapshots(nodes.get_count());
    admin::visit_concurrently(snapshots.size(), [&](size_t node_index) {
      snapshots[node_index] =
          nodes.fetch_shard(node_index, indexes[position], /*includes_values=*/true);
    });
    backup.shards.at(indexes[position]) = directory::merge_surviving_disks(snapshots);
    ancestors.at(indexes[position]) = directory::find_common_ancestor(snapshots);
  };
  admin::visit_concurrently(indexes.size(), read_shard, kConcurrentShardCount);
  return backup;
}

bool has_directory_id(const Reports& reports) {
  return std::ranges::any_of(
      reports, [](const auto& report) { return get_directory_id(report).has_value(); });
}

class RestoreCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    file_option_ = app.add_option("file", file_, "A backup (default: what the disks still hold)")
                       ->type_name("FILE");
    app.add_flag(
        "--keep-members", keeps_members_,
        "Keep the calls running and earlier tokens valid. Kicks that no disk has are lost.");
    app.add_flag("--rotated-keys", has_rotated_keys_,
                 "Accept FILE on empty disks although the directory key has changed since")
        ->needs(file_option_);
    app.add_option("--save-to", saved_file_,
                   "A new file for what the disks hold (default: before-restore-TIME.backup)")
        ->type_name("FILE");
    app.add_option("--wait", wait_seconds_,
                   "Seconds to wait for the nodes to answer, and then for the shards to start")
        ->check(CLI::Range(1U, 86400U))
        ->capture_default_str();
    options_.add_all_options(app);
    app.footer("It changes only the shards that are stopped, and can be repeated if interrupted.");
  }

  ExitCode run_command() override {
    try {
      restore_directory();
    } catch (const BackupError& error) {
      throw CommandError(
          ExitCode::kInvalidInput,
          fmt::format("{} {}; nothing was restored",
                      file_option_->empty() ? "the disks' content" : file_, error.what()));
    }
    return ExitCode::kSuccess;
  }

 private:
  void restore_directory() {
    DirectoryNodes nodes(options_.load_config(), options_.load_keys());
    nodes.require_link_key();
    std::optional<Backup> file_backup;
    if (!file_option_->empty())
      check_cluster(file_backup.emplace(load_backup(file_)), nodes.get_config());
    const Reports reports = wait_for_stops(nodes, 1s * wait_seconds_);
    std::vector<std::optional<uint64_t>> ancestors(nodes.get_config().directory.shard_count);
    const Backup disks = read_surviving_disks(nodes, reports, ancestors);
    if (file_backup) check_origin(*file_backup, disks, has_directory_id(reports));
    check_need(disks, has_directory_id(reports));
    Backup source = file_backup ? std::move(*file_backup) : Backup(disks);
    directory::adopt_later_values(source, disks, fleet::kConfigCallName);
    update_cluster_file(source, disks, cluster::load_versioned_config(options_.get_cluster_file()),
                        options_.load_keys());

    SystemRandom random;
    directory::RestoreOptions options = make_restore_options(nodes, reports);
    options.directory_id = has_directory_id(reports)
                               ? disks.directory_id
                               : directory::derive_directory_id(source.directory_id, random);
    std::vector<directory::ShardInstallation> installations;
    for (const auto& [index, shard] : disks.shards) {
      options.min_issue_time_ms = shard.content.min_issue_time_ms;
      options.ancestor = ancestors[index];
      installations.push_back(prepare_installation(source, index, options, random));
    }
    save_disks(disks);
    print_summary(source, install_and_wait(nodes, installations), installations.size());
  }

  static void check_cluster(const Backup& backup, const cluster::ClusterConfig& config) {
    if (backup.cluster_name != config.name) {
      throw BackupError(fmt::format("is a backup of cluster {:?}, not of {:?}", backup.cluster_name,
                                    config.name));
    }
    if (backup.shard_count != config.directory.shard_count) {
      throw BackupError(fmt::format("has {} shards, and directory.shard_count is {}",
                                    backup.shard_count, config.directory.shard_count));
    }
  }

  void check_origin(const Backup& backup, const Backup& disks, bool has_id) const {
    if (has_id && !directory::have_common_origin(backup.directory_id, disks.directory_id)) {
      throw BackupError(
          fmt::format("is a backup of another directory: its id is {:016x}, and the disks' {:016x}",
                      backup.directory_id, disks.directory_id));
    }
    // Directories that began before release 0.5.0 may all have the id 0.
    const bool is_proven = has_id && !directory::have_common_origin(backup.directory_id, 0);
    if (is_proven || has_rotated_keys_ ||
        std::ranges::find_first_of(backup.signing_keys, disks.signing_keys) !=
            backup.signing_keys.end()) {
      return;
    }
    throw BackupError(
        "is a backup of another cluster: it has none of the cluster file's directory keys (if "
        "they were rotated since, pass --rotated-keys)");
  }

  void check_need(const Backup& disks, bool has_id) const {
    if (disks.shards.empty()) {
      throw CommandError(
          ExitCode::kCheckFailed,
          "every shard is running, so nothing was restored. To go back to a backup, "
          "first stop all directory nodes, and start them with empty data directories");
    }
    if (!has_id && file_option_->empty()) {
      throw CommandError(ExitCode::kCheckFailed,
                         "all disks are empty, so nothing was restored; name a backup file, or run "
                         "`listcast directory init` to start without one");
    }
  }

  directory::RestoreOptions make_restore_options(const DirectoryNodes& nodes,
                                                 const Reports& reports) const {
    const cluster::ClusterConfig& config = nodes.get_config();
    directory::RestoreOptions options{
        .keeps_members = keeps_members_,
        .clock = {WallTime(1ms * describe_directory(config, reports).time_ms),
                  config.directory.max_token_lifetime}};
    for (const NodeReport& report : reports) {
      options.records_events |= report.status.at("has_webhook").get<bool>();
      options.counter = std::max<uint64_t>(options.counter, report.status.at("disk").at("counter"));
    }
    return options;
  }

  // The installation overwrites the disks.
  void save_disks(const Backup& disks) {
    if (std::ranges::all_of(
            disks.shards, [](const auto& shard) { return shard.second.content.values.empty(); })) {
      saved_file_.clear();
      return;
    }
    if (saved_file_.empty()) saved_file_ = fmt::format("before-restore-{}.backup", disks.time_ms);
    if (std::filesystem::exists(saved_file_)) {
      throw CommandError(ExitCode::kInvalidInput,
                         fmt::format("{} exists; pass a new file to --save-to", saved_file_));
    }
    save_backup(saved_file_, disks);
    fmt::print(stderr, "Saved what the disks held to {}\n", saved_file_);
  }

  std::vector<uint32_t> install_and_wait(
      const DirectoryNodes& nodes,
      const std::vector<directory::ShardInstallation>& installations) const {
    const std::string remedy = fmt::format(
        "run `listcast directory restore {}{}` once every directory node runs",
        file_option_->empty() ? saved_file_ : file_, keeps_members_ ? " --keep-members" : "");
    std::vector<uint32_t> restored_indexes;
    try {
      restored_indexes = install_shards(nodes, installations);
    } catch (const admin::HttpError& error) {
      throw CommandError(get_exit_code(error),
                         fmt::format("the restore is incomplete: {}; {}", error.what(), remedy));
    }
    const Reports reports = nodes.wait_for_reports(
        [&](const Reports& latest) { return std::ranges::all_of(latest, is_ready); },
        1s * wait_seconds_);
    if (const size_t count = nodes.list_unavailable_shards(reports).size(); count > 0) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("{} shards have not started yet; if `listcast status` shows "
                                     "them as stopped, {}",
                                     count, remedy));
    }
    return restored_indexes;
  }

  void print_summary(const Backup& source, const std::vector<uint32_t>& restored_indexes,
                     size_t stopped_count) const {
    size_t call_count = 0;
    for (const uint32_t index : restored_indexes)
      call_count += count_calls(source.shards.at(index).content);
    std::string text = fmt::format(
        "Restored {} of {} shards, with {} calls, from {}\n", restored_indexes.size(),
        source.shard_count, call_count,
        file_option_->empty() ? "the disks"
                              : fmt::format("{} of {}", file_, format_unix_time(source.time_ms)));
    if (restored_indexes.size() < stopped_count) {
      text += fmt::format("{} shards started by themselves meanwhile, and are unchanged.\n",
                          stopped_count - restored_indexes.size());
    }
    text += keeps_members_
                ? "The calls go on as they were then, and earlier tokens stay valid. Repeat every "
                  "later kick, call end, mute and change of grants or metadata.\nMembers repeat "
                  "their later token refreshes; one whose "
                  "token has expired needs a new one to regain a grant.\n"
                : "Those calls have ended, and those shards refuse all earlier tokens. Members "
                  "join again with new ones.\n";
    options_.print_result(
        {{"restored_shards", restored_indexes},
         {"call_count", call_count},
         {"keep_members", keeps_members_},
         {"saved_file", saved_file_.empty() ? nlohmann::json() : nlohmann::json(saved_file_)}},
        text);
  }

  CommonOptions options_;
  CLI::Option* file_option_ = nullptr;
  std::string file_;
  std::string saved_file_;
  bool keeps_members_ = false;
  bool has_rotated_keys_ = false;
  uint32_t wait_seconds_ = 30;
};

const Registration<RestoreCommand> kRestore(
    "directory restore", "Start the stopped shards from a backup, or from the remaining disks");

}  // namespace
}  // namespace listcast::cli
