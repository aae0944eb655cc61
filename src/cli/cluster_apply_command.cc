#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/visit_concurrently.h"
#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/operator_file.h"
#include "cli/table.h"
#include "cluster/reload.h"
#include "cluster/text_file.h"
#include "fleet/config_client.h"
#include "io/clock.h"

namespace listcast::cli {
namespace {

using cluster::ClusterConfig;
using cluster::ClusterKeys;
using nlohmann::json;

constexpr Duration kPollInterval = 250ms;
// Each conflict means that the cluster has saved another change.
constexpr int kMaxAttemptCount = 10;

// Returns the problem of each node that does not run one of `fingerprints`.
std::map<std::string, std::string> find_stale_nodes(const std::vector<NodeSummary>& nodes,
                                                    const ClusterKeys& keys,
                                                    const std::set<std::string>& fingerprints) {
  const std::vector<monitor::NodeReport> reports = inspect_nodes(nodes, {"", keys});
  std::map<std::string, std::string> problems;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const monitor::NodeReport& report = reports[index];
    if (!report.status.is_object()) {
      problems[nodes[index].name] = fmt::format("{}: {}", report.state, report.detail);
    } else if (!fingerprints.contains(report.status.value("cluster_fingerprint", ""))) {
      problems[nodes[index].name] = "";
    }
  }
  return problems;
}

std::string explain_stale_node(const NodeSummary& node, const ClusterKeys& keys) {
  const std::optional<admin::HttpError> error = reload_node(node, keys);
  if (error) return describe_reload_error(*error);
  return "runs another file: it reaches no directory node's admin port, runs release 0.5.0, or has "
         "a copied cluster file with edits that the directory lacks";
}

class ApplyCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("--wait", wait_seconds_, "Wait up to this many seconds for the nodes to load it")
        ->check(CLI::Range(0U, 86400U))
        ->capture_default_str();
    options_.add_all_options(app);
    app.footer(
        "The directory saves the edits since the last apply or fetch, and every node follows it.\n"
        "Exits with 6 if the change is saved, but a node that ran before has not loaded it.");
  }

  ExitCode run_command() override {
    const ClusterKeys keys = options_.load_keys();
    cluster::require_keys(keys, cluster::KeyRole::kDirectory);
    std::set<std::string> previous_names;
    const ClusterConfig config = save_file(keys, previous_names);
    std::vector<NodeSummary> nodes = cluster::list_nodes(config);
    std::vector<std::string> added_names;
    std::erase_if(nodes, [&](const NodeSummary& node) {
      if (!previous_names.contains(node.name)) added_names.push_back(node.name);
      return !previous_names.contains(node.name);
    });
    const size_t node_count = nodes.size();
    const std::map<std::string, std::string> problems = wait_for_nodes(config, keys, nodes);

    std::vector<TableRow> rows = {{"NODE", "PROBLEM"}};
    for (const auto& [name, problem] : problems) rows.push_back({name, problem});
    std::string text = fmt::format("revision {} is saved; {} of {} nodes have loaded it\n{}",
                                   config.revision, node_count - problems.size(), node_count,
                                   problems.empty() ? "" : format_table(rows));
    if (!added_names.empty()) text += fmt::format("Start {}.\n", fmt::join(added_names, ", "));
    options_.print_result({{"revision", config.revision},
                           {"loaded_count", node_count - problems.size()},
                           {"added", added_names},
                           {"problems", problems}},
                          text);
    return problems.empty() ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

 private:
  ClusterConfig save_file(const ClusterKeys& keys, std::set<std::string>& previous_names) const {
    const std::filesystem::path file = options_.get_cluster_file();
    const cluster::EditLock lock(file);
    OperatorFile operator_file(file);
    const ClusterConfig& edited = operator_file.get_file().config;
    for (int attempt = 1;; ++attempt) {
      // A node without a majority may have an earlier file, or none. The directory then refuses it
      // as a base.
      const fleet::ServedConfig base = fleet::fetch_config(
          fleet::fetch_revisions(fleet::list_config_nodes(edited)).front().node, &edited, keys);
      const ClusterConfig& current = base.file.config;
      for (const NodeSummary& node : cluster::list_nodes(current)) previous_names.insert(node.name);
      operator_file.update_base(base.file);
      // Release 0.6.0 does not say whether a file is stored.
      const bool needs_merge = base.is_stored && current.revision > 0 && edited != current;
      if (needs_merge && !operator_file.get_base() &&
          operator_file.get_file().base != base.file.base) {
        throw cluster::ConfigError(fmt::format(
            "{} may lack changes of the cluster's revision {}; run `listcast cluster fetch`, which "
            "replaces it, and edit again",
            file.string(), current.revision));
      }
      ClusterConfig next =
          needs_merge && operator_file.get_base() ? operator_file.merge_edits(current) : edited;
      // Edits that cancel out are saved too, since a node that is down may have a copy of some.
      if (next == current && operator_file.get_base() && needs_merge &&
          edited.revision > operator_file.get_base()->revision)
        next.revision = std::max(edited.revision, current.revision + 1);
      operator_file.record_submission();
      try {
        ClusterConfig saved =
            fleet::submit_file(current, keys, {base, next, {cluster::compute_version(edited)}})
                .config;
        operator_file.save_config(saved, saved);
        return saved;
      } catch (const admin::HttpError& error) {
        if (error.get_code() == fleet::kConflictCode && attempt < kMaxAttemptCount) {
          std::this_thread::sleep_for(kPollInterval);
          continue;
        }
        throw CommandError(
            get_exit_code(error),
            fmt::format("the change may or may not be saved, so repeat the command: {}",
                        error.what()));
      }
    }
  }

  // Leaves the nodes that it reports in `nodes`.
  std::map<std::string, std::string> wait_for_nodes(const ClusterConfig& config,
                                                    const ClusterKeys& keys,
                                                    std::vector<NodeSummary>& nodes) const {
    std::set<std::string> fingerprints{cluster::compute_fingerprint(config)};
    const TimePoint deadline = io::read_clock() + std::chrono::seconds(wait_seconds_);
    std::map<std::string, std::string> problems;
    while (true) {
      // Later revisions have the change too, and may have removed nodes.
      const ClusterConfig newest = find_newest_config(config, keys);
      fingerprints.insert(cluster::compute_fingerprint(newest));
      const std::vector<NodeSummary> listed_nodes = cluster::list_nodes(newest);
      std::erase_if(nodes, [&](const NodeSummary& node) {
        return cluster::find_node(listed_nodes, node.name) == nullptr;
      });
      problems = find_stale_nodes(nodes, keys, fingerprints);
      std::erase_if(nodes, [&](const NodeSummary& node) { return !problems.contains(node.name); });
      if (nodes.empty() || io::read_clock() >= deadline) break;
      std::this_thread::sleep_for(kPollInterval);
    }
    admin::visit_concurrently(nodes.size(), [&](size_t index) {
      std::string& problem = problems.at(nodes[index].name);
      if (problem.empty()) problem = explain_stale_node(nodes[index], keys);
    });
    return problems;
  }

  CommonOptions options_;
  unsigned wait_seconds_ = 15;
};

class FetchCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    options_.add_all_options(app);
    app.footer(
        "It keeps the edits since the last apply or fetch. Without one, it moves the file to "
        "FILE.previous.");
  }

  ExitCode run_command() override {
    const std::filesystem::path file = options_.get_cluster_file();
    const cluster::EditLock lock(file);
    OperatorFile operator_file(file);
    const ClusterConfig& edited = operator_file.get_file().config;
    const ClusterKeys keys = options_.load_keys();
    cluster::require_keys(keys, cluster::KeyRole::kGateway);
    const auto [node, report] = fleet::fetch_revisions(fleet::list_config_nodes(edited)).front();
    if (report.version.revision == 0 && report.is_confirmed) {
      throw CommandError(ExitCode::kNotFound,
                         "the directory stores no cluster file: nothing was applied or registered");
    }
    const std::optional<ClusterConfig>& base = operator_file.get_base();
    if (!report.is_confirmed && report.version.revision < std::max(base ? base->revision : 0, 1U)) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("the directory has no majority, and the nodes that answer "
                                     "know of no later file than {}",
                                     file.string()));
    }
    const cluster::VersionedConfig stored_file = fleet::fetch_config(node, &edited, keys).file;
    const ClusterConfig& stored = stored_file.config;
    operator_file.update_base(stored_file);
    const ClusterConfig config = base ? operator_file.merge_edits(stored) : stored;
    if (!base && config != edited) {
      std::filesystem::copy_file(file, file.string() + ".previous",
                                 std::filesystem::copy_options::overwrite_existing);
    }
    operator_file.save_config(config, stored);
    options_.print_result(
        {{"revision", stored.revision},
         {"has_edits", config != stored},
         {"confirmed", report.is_confirmed}},
        fmt::format("{}: revision {}{}{}\n", file.string(), stored.revision,
                    config != stored ? ", with edits to apply" : "",
                    report.is_confirmed ? "" : "; unconfirmed, as the directory has no majority"));
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
};

const Registration<ApplyCommand> kApply("cluster apply",
                                        "Give every node the edits of the cluster file");
const Registration<FetchCommand> kFetch(
    "cluster fetch", "Update the cluster file with registered nodes and others' changes");

}  // namespace
}  // namespace listcast::cli
