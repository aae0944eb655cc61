#include <fmt/format.h>

#include <CLI/App.hpp>
#include <atomic>
#include <thread>

#include "admin/visit_concurrently.h"
#include "cli/common_options.h"
#include "cli/directory_nodes.h"
#include "cluster/unused_keys.h"

namespace listcast::cli {
namespace {

using monitor::NodeReport;

bool has_data(const NodeReport& report) {
  return has_disk_report(report) && !report.status.at("disk").at("blank");
}

// Waits up to `timeout` for all nodes to answer, or for one that has data.
std::vector<NodeReport> wait_for_disks(const DirectoryNodes& nodes, Duration timeout) {
  std::vector<NodeReport> reports = nodes.wait_for_reports(
      [](const auto& latest) {
        return std::ranges::any_of(latest, has_data) ||
               std::ranges::all_of(latest, has_disk_report);
      },
      timeout);
  if (std::ranges::none_of(reports, has_data)) nodes.require_disk_reports(reports);
  return reports;
}

// One replica of a shard suffices, because the first cold start merges the disks.
void require_token_revocation(const DirectoryNodes& nodes, const std::vector<NodeReport>& reports) {
  const auto earlier_count = std::ranges::count_if(reports, [](const NodeReport& report) {
    return !report.status.at("disk").value("can_revoke_tokens", false);
  });
  if (std::cmp_less(earlier_count, nodes.get_config().directory.replica_count)) return;
  throw CommandError(
      ExitCode::kUnavailable,
      fmt::format("{} directory nodes run release 0.6.0, which cannot refuse earlier "
                  "tokens. Upgrade them first, or pass --keep-tokens if no "
                  "directory has run with these token keys",
                  earlier_count));
}

// Returns whether the new directory refuses the earlier tokens. Can be repeated after an error.
bool initialize_disks(const DirectoryNodes& nodes, const std::string& unused_key_proof) {
  std::atomic<bool> revokes_tokens = false;
  admin::visit_concurrently(nodes.get_count(), [&](size_t index) {
    if (nodes.initialize_disk(index, unused_key_proof)) revokes_tokens = true;
  });
  // A token whose `iat` has whole seconds is new only in the next second.
  if (revokes_tokens) std::this_thread::sleep_for(1s);
  return revokes_tokens;
}

class InitCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("--wait", wait_seconds_,
                   "Seconds to wait for the nodes to answer, and then to be ready")
        ->check(CLI::Range(1U, 86400U))
        ->capture_default_str();
    app.add_flag("--keep-tokens", keeps_tokens_,
                 "Admit the tokens that were issued earlier. Only if no directory has run with "
                 "these token keys: its kicks would be undone");
    options_.add_all_options(app);
    app.footer("Exits with 6, and changes nothing, if any directory node has data.");
  }

  ExitCode run_command() override {
    const cluster::ClusterKeys keys = options_.load_keys();
    if (keeps_tokens_ && keys.token.empty())
      throw cluster::ConfigError("--keep-tokens needs a keys file with a [[token]] key");
    const DirectoryNodes nodes(options_.load_config(), keys);
    const std::vector<NodeReport> disks = wait_for_disks(nodes, 1s * wait_seconds_);
    const std::string proof = cluster::take_unused_key_proof(options_.get_cluster_file());
    if (const auto disk = std::ranges::find_if(disks, has_data); disk != disks.end()) {
      throw CommandError(ExitCode::kCheckFailed,
                         fmt::format("the directory is already initialized: {} has data. If its "
                                     "shards are stopped, `listcast status` names the remedy",
                                     nodes.get_name(disk - disks.begin())));
    }
    if (!keeps_tokens_ && proof.empty()) require_token_revocation(nodes, disks);
    const bool revokes_tokens =
        initialize_disks(nodes, keeps_tokens_ ? cluster::compute_unused_key_proof(keys) : proof);
    const std::vector<NodeReport> reports = nodes.wait_for_reports(
        [](const auto& latest) { return std::ranges::all_of(latest, is_ready); },
        1s * wait_seconds_);
    if (const auto report = std::ranges::find_if_not(reports, is_ready); report != reports.end()) {
      throw CommandError(
          ExitCode::kUnavailable,
          fmt::format("every disk is initialized, but {} is {}: {}",
                      nodes.get_name(report - reports.begin()), report->state, report->detail));
    }
    const std::string& name = nodes.get_config().name;
    const char* notice =
        revokes_tokens ? "An earlier directory may have used these keys, so every token that was "
                         "issued until now is refused, as after a restore\n"
                       : "";
    options_.print_result(
        {{"name", name}, {"node_count", nodes.get_count()}, {"revokes_tokens", revokes_tokens}},
        fmt::format("The directory of cluster {} is initialized\n{}", name, notice));
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
  uint32_t wait_seconds_ = 30;
  bool keeps_tokens_ = false;
};

const Registration<InitCommand> kInit("directory init",
                                      "Create a new cluster's directory, once all its nodes run");

}  // namespace

}  // namespace listcast::cli
