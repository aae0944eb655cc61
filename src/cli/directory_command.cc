#include <fmt/format.h>
#include <malloc.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/node_runner.h"
#include "cluster/reload.h"
#include "monitor/shard_health.h"
#include "node/directory_node.h"

namespace listcast::cli {
namespace {

class DirectoryCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    options_.add_options(app);
    app.add_option("--marker-scope,--marker-directory", directory_options_.marker_scope,
                   "Separates clusters of one name on one machine; keep it across restarts")
        ->type_name("TEXT");
    app.add_option("--backend-file", directory_options_.backend_file,
                   "Serve the backend API and send webhooks as this file says")
        ->envname("LISTCAST_BACKEND_FILE")
        ->type_name("FILE");
    app.add_flag("--no-backend-api", directory_options_.skips_backend_api,
                 "Leave that file's API to another node of this host");
    app.footer(
        "SIGHUP reloads the cluster, keys and backend files. SIGTERM and SIGINT stop the node.");
  }

  bool is_node() const override { return true; }

  ExitCode run_command() override {
    // With an arena of its own, each HTTP worker would retain the memory of its largest answer.
    ::mallopt(M_ARENA_MAX, 2);
    run_following_node(
        options_.get_node_options(/*needs_data_directory=*/true),
        [this](const auto& options) { node::run_directory(options, directory_options_); });
    return ExitCode::kSuccess;
  }

 private:
  NodeProcessOptions options_;
  node::DirectoryOptions directory_options_;
};

class SafeToRestartCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("node", name_, "Directory node name")->type_name("NAME")->required();
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    const cluster::ClusterConfig config = options_.load_config();
    const auto& node = get_node(config.directories, "directory node", name_);
    const nlohmann::json status =
        make_admin_client(node.admin_address.advertised, options_.load_admin_token())
            .get_json("/v1/status");
    bool is_safe = status.at("safe_to_restart");
    // Such a node does not talk to its peers.
    if (status.value("storage_failed", false)) {
      is_safe = monitor::has_majority_without(
          config,
          inspect_directories(config, {cluster::compute_fingerprint(config), options_.load_keys()}),
          &node - config.directories.data());
    }
    std::vector<std::string> unreachable_peers;
    std::vector<std::string> stalled_peers;
    for (const nlohmann::json& peer : status.at("peers")) {
      if (!peer.at("reachable")) unreachable_peers.push_back(peer.at("name"));
      if (peer.value("disk_stalled", false)) stalled_peers.push_back(peer.at("name"));
    }
    std::string text = fmt::format("{} is safe to restart\n", name_);
    if (!is_safe) {
      text = fmt::format("{} is not safe to restart: a shard would lose its majority\n", name_);
    }
    if (!unreachable_peers.empty()) {
      text += fmt::format("Unreachable peers: {}\n", fmt::join(unreachable_peers, ", "));
    }
    if (!stalled_peers.empty()) {
      text += fmt::format("Peers with a stalled disk: {}\n", fmt::join(stalled_peers, ", "));
    }
    options_.print_result({{"name", name_},
                           {"safe_to_restart", is_safe},
                           {"unreachable_peers", unreachable_peers},
                           {"stalled_peers", stalled_peers}},
                          text);
    return is_safe ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

 private:
  CommonOptions options_;
  std::string name_;
};

const Registration<DirectoryCommand> kDirectory("directory", "Run one directory node");
const Registration<SafeToRestartCommand> kSafeToRestart(
    "directory safe-to-restart", "Ask whether every shard keeps its majority without a node");

}  // namespace
}  // namespace listcast::cli
