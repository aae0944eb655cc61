#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/operator_file.h"
#include "cli/table.h"
#include "cluster/reload.h"
#include "io/clock.h"
#include "monitor/capacity.h"
#include "monitor/shard_health.h"

namespace listcast::cli {
namespace {

using monitor::LocalFiles;
using monitor::NodeReport;
using nlohmann::json;

constexpr Duration kPollInterval = 100ms;

ExitCode summarize_reports(const std::vector<NodeReport>& reports) {
  const auto count_state = [&](const char* state) {
    return static_cast<size_t>(std::ranges::count(reports, state, &NodeReport::state));
  };
  if (count_state("ready") == reports.size()) return ExitCode::kSuccess;
  if (count_state("unreachable") == reports.size()) return ExitCode::kUnavailable;
  if (count_state("unreachable") + count_state("unauthorized") == reports.size()) {
    return ExitCode::kUnauthorized;
  }
  return ExitCode::kCheckFailed;
}

// Returns nothing if every directory node of `nodes` is ready. Otherwise it also asks the others.
std::vector<monitor::ShardBlocker> find_blockers(const cluster::ClusterConfig& config,
                                                 const LocalFiles& files,
                                                 const std::vector<NodeSummary>& nodes,
                                                 std::vector<NodeReport> reports) {
  const auto is_directory = [](const NodeSummary& node) { return node.kind == "directory"; };
  reports.resize(std::ranges::count_if(nodes, is_directory));
  if (summarize_reports(reports) == ExitCode::kSuccess) return {};
  if (reports.size() < config.directories.size()) reports = inspect_directories(config, files);
  std::vector<monitor::ShardBlocker> blockers = monitor::assess_shards(config, reports).blockers;
  // Beside a healthy majority such a disk blocks no shard, but its node never becomes ready.
  for (size_t index = 0; index < reports.size(); ++index) {
    const auto blocker = monitor::diagnose_foreign_disk(reports, index);
    if (blocker && std::ranges::count(blockers, blocker->node, &monitor::ShardBlocker::node) == 0)
      blockers.push_back(*blocker);
  }
  return blockers;
}

// Consecutive blockers share the line of their action.
std::string format_blockers(const std::vector<monitor::ShardBlocker>& blockers) {
  std::string text;
  for (size_t index = 0; index < blockers.size(); ++index) {
    const monitor::ShardBlocker& blocker = blockers[index];
    text +=
        fmt::format("\n{} {}: {}.", blocker.node,
                    blocker.shard_count == 0 ? "serves no shard"
                                             : fmt::format("blocks {} shards", blocker.shard_count),
                    blocker.cause);
    if (index + 1 == blockers.size() || blockers[index + 1].action != blocker.action)
      text += fmt::format("\n  {}\n", blocker.action);
  }
  return text;
}

// Returns those of the sites whose relays or gateways are all in `nodes`.
std::vector<monitor::SiteCapacity> assess_sites(const cluster::ClusterConfig& config,
                                                const std::vector<NodeSummary>& nodes,
                                                const std::vector<NodeReport>& reports) {
  std::vector<monitor::NodeLoad> loads;
  for (const NodeReport& report : reports) {
    if (const auto load = monitor::read_node_load(report.status)) loads.push_back(*load);
  }
  std::vector<monitor::SiteCapacity> capacities = monitor::assess_capacity(config, loads);
  std::erase_if(capacities, [&](const monitor::SiteCapacity& capacity) {
    return std::cmp_less(std::ranges::count_if(nodes,
                                               [&](const NodeSummary& node) {
                                                 return node.site == capacity.site &&
                                                        node.kind == capacity.kind;
                                               }),
                         capacity.node_count);
  });
  return capacities;
}

std::string format_capacities(const std::vector<monitor::SiteCapacity>& capacities) {
  if (capacities.empty()) return "";
  const auto format_ratio = [](const std::optional<double>& ratio) {
    return ratio ? fmt::format("{:.0f}%", 100 * *ratio) : "-";
  };
  std::vector<TableRow> rows = {
      {"SITE", "KIND", "NODES", "MACHINES", "CORES",
       fmt::format("LOAD (LIMIT {})", format_ratio(monitor::kMaxUtilization)),
       "SURVIVES LOSING A MACHINE"}};
  for (const monitor::SiteCapacity& capacity : capacities) {
    const std::optional<double> load_after_loss = capacity.get_utilization_after_machine_loss();
    rows.push_back({capacity.site, capacity.kind,
                    fmt::format("{}/{}", capacity.serving_count, capacity.node_count),
                    std::to_string(capacity.machine_count),
                    fmt::format("{:.1f}/{:.1f}", capacity.used_cores, capacity.total_cores),
                    format_ratio(capacity.get_utilization()),
                    fmt::format("{}, {}", capacity.survives_machine_loss() ? "yes" : "no",
                                load_after_loss ? "at " + format_ratio(load_after_loss)
                                                : "its calls would use other sites")});
  }
  return format_table(rows) + "\n";
}

class StatusCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("name", names_, "Show only these nodes or sites")->type_name("NAME");
    app.add_option("--wait", wait_seconds_, "Wait up to this many seconds for all to be ready")
        ->check(CLI::Range(0U, 86400U));
    options_.add_all_options(app);
    app.footer("Exits with 0 only if every node is ready and runs on the given files.");
  }

  ExitCode run_command() override {
    OperatorFile file(options_.get_cluster_file());
    cluster::ClusterConfig config;
    LocalFiles files{.keys = options_.load_keys()};
    cluster::require_keys(files.keys, cluster::KeyRole::kMonitor);
    std::vector<NodeSummary> nodes;
    std::vector<NodeReport> reports;
    const TimePoint deadline = io::read_clock() + std::chrono::seconds(wait_seconds_);
    while (true) {
      config = file.find_expected_config(files.keys);
      files.cluster_fingerprint = cluster::compute_fingerprint(config);
      nodes = select_nodes(config, names_);
      reports = inspect_nodes(nodes, files);
      if (summarize_reports(reports) == ExitCode::kSuccess || io::read_clock() >= deadline) break;
      std::this_thread::sleep_for(kPollInterval);
    }
    print_reports(config, nodes, reports, find_blockers(config, files, nodes, reports));
    return summarize_reports(reports);
  }

 private:
  void print_reports(const cluster::ClusterConfig& config, const std::vector<NodeSummary>& nodes,
                     const std::vector<NodeReport>& reports,
                     const std::vector<monitor::ShardBlocker>& blockers) const {
    json entries = json::array();
    std::vector<TableRow> rows = {{"NODE", "KIND", "SITE", "STATE", "DETAIL"}};
    for (size_t index = 0; index < nodes.size(); ++index) {
      const NodeSummary& node = nodes[index];
      const NodeReport& report = reports[index];
      rows.push_back({node.name, node.kind, node.site, report.state, report.detail});
      entries.push_back({{"name", node.name},
                         {"kind", node.kind},
                         {"site", node.site},
                         {"state", report.state},
                         {"detail", report.detail},
                         {"status", report.status}});
    }
    const auto ready_count = std::ranges::count(reports, "ready", &NodeReport::state);
    const std::vector<monitor::SiteCapacity> capacities = assess_sites(config, nodes, reports);
    std::string text =
        fmt::format("{}\n{}{} of {} nodes of cluster {} are ready\n", format_table(rows),
                    format_capacities(capacities), ready_count, nodes.size(), config.name);
    text += format_blockers(blockers);
    options_.print_result({{"name", config.name},
                           {"ready_count", ready_count},
                           {"nodes", entries},
                           {"capacity", capacities},
                           {"shard_blockers", blockers}},
                          text);
  }

  CommonOptions options_;
  std::vector<std::string> names_;
  uint32_t wait_seconds_ = 0;
};

const Registration<StatusCommand> kStatus("status", "Show the state of every node");

}  // namespace
}  // namespace listcast::cli
