#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "admin/visit_concurrently.h"
#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/operator_file.h"
#include "cli/table.h"
#include "monitor/node_report.h"

namespace listcast::cli {
namespace {

// Clients need the relays to have a change first. A gateway is the client of its browsers, and the
// others learn of the change from the directory.
int get_reload_stage(const NodeSummary& node) {
  if (node.key_role == cluster::KeyRole::kDirectory) return 2;
  return node.key_role == cluster::KeyRole::kGateway ? 1 : 0;
}

class ReloadCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    auto* names =
        app.add_option("name", names_, "Reload only these nodes or sites")->type_name("NAME");
    app.add_flag("--local", is_local_, "The nodes run on this machine: use the address they bind")
        ->needs(names);
    app.add_option("--data-directory", data_directory_,
                   "With --local: the node's, which may have a later cluster file")
        ->type_name("DIRECTORY");
    options_.add_all_options(app);
    app.footer("Each node reads its own copies. Exits with 0 only if every node accepts them.");
  }

  ExitCode run_command() override {
    const cluster::ClusterKeys keys = options_.load_keys();
    const cluster::ClusterConfig config =
        is_local_ ? options_.load_node_config(data_directory_, names_.front()) : submit_file(keys);
    std::vector<NodeSummary> nodes = select_nodes(config, names_);
    for (NodeSummary& node : nodes) {
      const bool is_gateway = node.key_role == cluster::KeyRole::kGateway;
      cluster::require_keys(keys, is_gateway ? node.key_role : cluster::KeyRole::kMonitor);
      if (is_local_) node.admin_address = node.admin_listen_address;
    }
    std::vector<std::optional<admin::HttpError>> errors(nodes.size());
    for (const int stage : {0, 1, 2}) {
      admin::visit_concurrently(nodes.size(), [&](size_t index) {
        if (get_reload_stage(nodes[index]) == stage)
          errors[index] = reload_node(nodes[index], keys);
      });
    }

    ExitCode exit_code = ExitCode::kSuccess;
    nlohmann::json entries = nlohmann::json::array();
    std::vector<TableRow> rows = {{"NODE", "RESULT"}};
    for (size_t index = 0; index < nodes.size(); ++index) {
      nlohmann::json& entry = entries.emplace_back(nlohmann::json{{"name", nodes[index].name}});
      std::string result = "reloaded";
      if (const std::optional<admin::HttpError>& error = errors[index]) {
        const bool is_refused = error->get_status() == 409;
        result = describe_reload_error(*error);
        entry["error"] = error->what();
        exit_code = is_refused ? ExitCode::kInvalidInput : get_exit_code(*error);
      }
      rows.push_back({nodes[index].name, result});
    }
    options_.print_result({{"nodes", entries}}, format_table(rows));
    return exit_code;
  }

 private:
  cluster::ClusterConfig submit_file(const cluster::ClusterKeys& keys) const {
    OperatorFile file(options_.get_cluster_file());
    cluster::ClusterConfig config = file.find_expected_config(keys);
    try {
      file.record_submission();
    } catch (const std::system_error& error) {
      fmt::print(stderr, "Run `listcast cluster fetch` before the next edit: {}\n", error.what());
    }
    return config;
  }

  CommonOptions options_;
  std::vector<std::string> names_;
  std::string data_directory_;
  bool is_local_ = false;
};

const Registration<ReloadCommand> kReload("reload",
                                          "Make nodes reload their cluster and keys files");

}  // namespace
}  // namespace listcast::cli
