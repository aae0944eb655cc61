#include <fmt/format.h>

#include <CLI/App.hpp>

#include "admin/visit_concurrently.h"
#include "cli/backup_files.h"
#include "cli/common_options.h"
#include "directory/online_backup.h"
#include "io/clock.h"

namespace listcast::cli {
namespace {

using directory::ShardContent;
using monitor::NodeReport;

// The longest names of this many fit a request, and their rounds leave room for joins.
constexpr size_t kReadBatchSize = 128;
// A majority that loses a replica is reported without it after about a second.
constexpr Duration kRetryPeriod = 5s;

// Reads one shard from `node_indexes`, a majority of its replicas.
class ShardReader {
 public:
  ShardReader(const DirectoryNodes& nodes, uint32_t shard_index, std::vector<size_t> node_indexes)
      : nodes_(nodes), shard_index_(shard_index), node_indexes_(std::move(node_indexes)) {}

  ShardContent read_shard() {
    return directory::read_running_shard({std::bind_front(&ShardReader::list_registers, this),
                                          std::bind_front(&ShardReader::read_registers, this)});
  }

 private:
  void check_page(const directory::proto::RegisterPage& page) {
    uint64_t first_hash = 0;
    const bool has_same_placement =
        placement_hash_.compare_exchange_strong(first_hash, page.placement_hash()) ||
        first_hash == page.placement_hash();
    if (!has_same_placement || node_indexes_.size() <= page.replica_count() / 2)
      throw admin::HttpError(503,
                             "the directory nodes run on different cluster files than this one");
    if (!page.is_recovered()) throw admin::HttpError(503, "a replica is recovering");
  }

  std::vector<ShardContent> list_registers(bool includes_values) {
    std::vector<ShardContent> copies(node_indexes_.size());
    admin::visit_concurrently(copies.size(), [&](size_t index) {
      copies[index] =
          nodes_
              .fetch_shard(node_indexes_[index], shard_index_, includes_values && index == 0,
                           std::bind_front(&ShardReader::check_page, this))
              .content;
    });
    return copies;
  }

  ShardContent read_registers(const std::vector<std::string>& names) const {
    ShardContent content;
    for (size_t start = 0; start < names.size(); start += kReadBatchSize) {
      directory::proto::RegisterNames batch;
      for (size_t index = start; index < std::min(start + kReadBatchSize, names.size()); ++index)
        batch.add_names(names[index]);
      directory::proto::RegisterList list;
      if (!list.ParseFromString(nodes_.send_request(node_indexes_.front(), "/v2/register-reads", {},
                                                    batch.SerializeAsString())) ||
          list.entries_size() != batch.names_size()) {
        throw std::runtime_error("a directory node sent a malformed list of registers");
      }
      content.values.merge(decode_response(list).values);
    }
    return content;
  }

  const DirectoryNodes& nodes_;
  const uint32_t shard_index_;
  const std::vector<size_t> node_indexes_;
  std::atomic<uint64_t> placement_hash_ = 0;
};

class BackupCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("file", file_, "The file to write; an earlier backup there is replaced")
        ->type_name("FILE")
        ->required();
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    check_backup_destination(file_);
    DirectoryNodes nodes(options_.load_config(), options_.load_keys());
    nodes.require_link_key();
    std::vector<NodeReport> reports = wait_for_majorities(nodes);
    std::vector<NodeReport> serving_reports;
    for (const size_t index : list_serving_nodes(reports, 0))
      serving_reports.push_back(reports[index]);
    directory::Backup backup = describe_directory(nodes.get_config(), serving_reports);
    for (std::optional<TimePoint> deadline;; reports = wait_for_majorities(nodes)) {
      try {
        read_missing_shards(nodes, reports, backup);
        break;
      } catch (const admin::HttpError&) {
        if (!deadline) deadline = io::read_clock() + kRetryPeriod;
        if (io::read_clock() > *deadline) throw;
      }
    }
    size_t call_count = 0;
    for (const auto& [index, shard] : backup.shards) call_count += count_calls(shard.content);
    const size_t size = save_backup(file_, backup);
    options_.print_result(
        {{"file", file_}, {"call_count", call_count}, {"size", size}, {"time_ms", backup.time_ms}},
        fmt::format("{}: {} calls as of {}, {} bytes\n", file_, call_count,
                    format_unix_time(backup.time_ms), size));
    return ExitCode::kSuccess;
  }

 private:
  static std::vector<NodeReport> wait_for_majorities(const DirectoryNodes& nodes) {
    const auto count_missing_shards = [&](const std::vector<NodeReport>& reports) {
      return nodes.list_unavailable_shards(reports).size();
    };
    std::vector<NodeReport> reports = nodes.wait_for_reports(
        [&](const auto& latest) { return count_missing_shards(latest) == 0; }, kRetryPeriod);
    if (count_missing_shards(reports) == 0) return reports;
    const auto failed = std::ranges::find_if_not(reports, has_disk_report);
    throw CommandError(
        failed != reports.end() && failed->state == "unauthorized" ? ExitCode::kUnauthorized
                                                                   : ExitCode::kUnavailable,
        fmt::format("no backup was written: {} shards have no majority to read from; {}",
                    count_missing_shards(reports),
                    failed != reports.end()
                        ? nodes.describe_failure(failed - reports.begin(), *failed)
                        : "see `listcast status`"));
  }

  static void read_missing_shards(const DirectoryNodes& nodes,
                                  const std::vector<NodeReport>& reports,
                                  directory::Backup& backup) {
    std::vector<uint32_t> missing_indexes;
    for (uint32_t index = 0; index < backup.shard_count; ++index) {
      if (!backup.shards.contains(index)) missing_indexes.push_back(index);
    }
    std::mutex mutex;
    const auto read_shard = [&](size_t position) {
      const uint32_t index = missing_indexes[position];
      std::vector<size_t> node_indexes = list_serving_nodes(reports, index);
      // Each replica sends the values of some of the shards.
      std::swap(node_indexes.front(), node_indexes[index % node_indexes.size()]);
      node_indexes.resize(nodes.get_quorum_size());
      ShardContent content = ShardReader(nodes, index, std::move(node_indexes)).read_shard();
      const std::lock_guard lock(mutex);
      backup.shards[index] = {directory::BackupSource::kMajority, std::move(content)};
    };
    admin::visit_concurrently(missing_indexes.size(), read_shard, kConcurrentShardCount);
  }

  CommonOptions options_;
  std::string file_;
};

const Registration<BackupCommand> kBackup("directory backup",
                                          "Save the running directory's calls and kicks to a file");

}  // namespace
}  // namespace listcast::cli
