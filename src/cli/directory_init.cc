#include <fmt/format.h>

#include <CLI/App.hpp>

#include "admin/visit_concurrently.h"
#include "cli/common_options.h"
#include "cli/directory_nodes.h"

namespace listcast::cli {
namespace {

using monitor::NodeReport;

bool has_data(const NodeReport& report) {
  return has_disk_report(report) && !report.status.at("disk").at("blank");
}

// Waits up to `timeout` for all nodes to answer, and creates an empty directory on their disks. If
// one has data, it changes nothing and returns that node's name. Can be repeated after an error.
std::optional<std::string> initialize_directory(const DirectoryNodes& nodes, Duration timeout) {
  const std::vector<NodeReport> reports = nodes.wait_for_reports(
      [](const auto& latest) {
        return std::ranges::any_of(latest, has_data) ||
               std::ranges::all_of(latest, has_disk_report);
      },
      timeout);
  if (const auto report = std::ranges::find_if(reports, has_data); report != reports.end())
    return nodes.get_name(report - reports.begin());
  nodes.require_disk_reports(reports);
  admin::visit_concurrently(nodes.get_count(), [&](size_t index) { nodes.initialize_disk(index); });
  return std::nullopt;
}

class InitCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("--wait", wait_seconds_,
                   "Seconds to wait for the nodes to answer, and then to be ready")
        ->check(CLI::Range(1U, 86400U))
        ->capture_default_str();
    options_.add_all_options(app);
    app.footer("Exits with 6, and changes nothing, if any directory node has data.");
  }

  ExitCode run_command() override {
    const DirectoryNodes nodes(options_.load_config(), options_.load_keys());
    if (const auto node_name = initialize_directory(nodes, 1s * wait_seconds_)) {
      throw CommandError(ExitCode::kCheckFailed,
                         fmt::format("the directory is already initialized: {} has data. If its "
                                     "shards are stopped, `listcast status` names the remedy",
                                     *node_name));
    }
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
    options_.print_result({{"name", name}, {"node_count", nodes.get_count()}},
                          fmt::format("The directory of cluster {} is initialized\n", name));
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
  uint32_t wait_seconds_ = 30;
};

const Registration<InitCommand> kInit("directory init",
                                      "Create a new cluster's directory, once all its nodes run");

}  // namespace

}  // namespace listcast::cli
