#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/table.h"
#include "cluster/reload.h"
#include "io/clock.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

constexpr Duration kPollInterval = 100ms;

// What every node should have loaded.
struct LocalFiles {
  std::string cluster_fingerprint;
  cluster::ClusterKeys keys;
};

struct NodeReport {
  std::string state;
  std::string detail;
  // The node's /v1/status, or null.
  json status;
};

bool has_keys(const cluster::ClusterKeys& keys, cluster::KeyRole role) {
  try {
    cluster::require_keys(keys, role);
    return true;
  } catch (const cluster::ConfigError&) {
    return false;
  }
}

std::string describe_load(const NodeSummary& node, const json& status) {
  const auto get_count = [&](const char* key) { return status.at(key).get<uint64_t>(); };
  if (node.kind == "relay") {
    return fmt::format("{} attachments, {}/{} links", get_count("attachment_count"),
                       get_count("live_neighbor_count"), get_count("neighbor_count"));
  }
  if (node.kind == "gateway") return fmt::format("{} browsers", get_count("member_count"));
  if (node.kind == "directory") {
    return fmt::format("{} calls, {}/{} shards", get_count("call_count"),
                       get_count("available_shard_count"), get_count("shard_count"));
  }
  return fmt::format("http://{}/", node.admin_address.to_string());
}

// During a rotation a node may know only one of the admin tokens.
json fetch_status(const NodeSummary& node, const std::vector<std::string>& tokens) {
  for (size_t index = 0;; ++index) {
    try {
      // The per-link rows of 600 relays would be nearly all of the bytes.
      return make_admin_client(node.admin_address, tokens[index])
          .get_json("/v1/status", {{"links", "0"}});
    } catch (const admin::HttpError& error) {
      if (get_exit_code(error) != ExitCode::kUnauthorized || index + 1 == tokens.size()) throw;
    }
  }
}

NodeReport inspect_node(const NodeSummary& node, const LocalFiles& files) {
  json status;
  try {
    status = fetch_status(node, node.key_role == cluster::KeyRole::kGateway
                                    ? cluster::list_gateway_keys(files.keys)
                                    : files.keys.admin);
  } catch (const admin::HttpError& error) {
    const bool is_unauthorized = get_exit_code(error) == ExitCode::kUnauthorized;
    return {is_unauthorized ? "unauthorized" : "unreachable", error.what()};
  }
  if (status.at("name") != node.name) {
    return {"unreachable", fmt::format("{} answers at this address", status.at("name").dump())};
  }
  if (status.value("draining", false)) return {"draining", describe_load(node, status), status};
  if (!status.at("ready")) {
    const json problem = status.value("problem", json());
    return {"not-ready",
            problem.is_string() ? problem.get<std::string>() : describe_load(node, status), status};
  }
  if (status.at("cluster_fingerprint") != files.cluster_fingerprint) {
    return {"stale", "runs on another cluster file", status};
  }
  // An operator's keys file may hold only the admin token.
  if (has_keys(files.keys, node.key_role) &&
      status.at("keys_fingerprint") != cluster::compute_fingerprint(files.keys, node.key_role)) {
    return {"stale", "runs on another keys file", status};
  }
  return {"ready", describe_load(node, status), status};
}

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
    const cluster::ClusterConfig config = options_.load_config();
    const LocalFiles files{cluster::compute_fingerprint(config), options_.load_keys()};
    cluster::require_keys(files.keys, cluster::KeyRole::kMonitor);
    const std::vector<NodeSummary> nodes = select_nodes(config);
    std::vector<NodeReport> reports(nodes.size());
    const TimePoint deadline = io::read_clock() + std::chrono::seconds(wait_seconds_);
    while (true) {
      visit_concurrently(nodes.size(),
                         [&](size_t index) { reports[index] = inspect_node(nodes[index], files); });
      if (summarize_reports(reports) == ExitCode::kSuccess || io::read_clock() >= deadline) break;
      std::this_thread::sleep_for(kPollInterval);
    }
    print_reports(config, nodes, reports);
    return summarize_reports(reports);
  }

 private:
  std::vector<NodeSummary> select_nodes(const cluster::ClusterConfig& config) const {
    std::vector<NodeSummary> nodes = list_nodes(config);
    if (names_.empty()) return nodes;
    for (const std::string& name : names_) {
      if (cluster::find_node(config.sites, name) == nullptr) get_node(nodes, "node or site", name);
    }
    std::erase_if(nodes, [&](const NodeSummary& node) {
      return std::ranges::none_of(
          names_, [&](const std::string& name) { return name == node.name || name == node.site; });
    });
    return nodes;
  }

  void print_reports(const cluster::ClusterConfig& config, const std::vector<NodeSummary>& nodes,
                     const std::vector<NodeReport>& reports) const {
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
    options_.print_result({{"name", config.name}, {"ready_count", ready_count}, {"nodes", entries}},
                          fmt::format("{}\n{} of {} nodes of cluster {} are ready\n",
                                      format_table(rows), ready_count, nodes.size(), config.name));
  }

  CommonOptions options_;
  std::vector<std::string> names_;
  uint32_t wait_seconds_ = 0;
};

const Registration<StatusCommand> kStatus("status", "Show the state of every node");

}  // namespace
}  // namespace listcast::cli
