#include <fmt/format.h>
#include <poll.h>

#include <CLI/App.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "backend/backend_file.h"
#include "cli/common_options.h"
#include "cli/local_cluster.h"
#include "cli/state_directory.h"
#include "cli/table.h"
#include "cluster/cluster_file.h"
#include "cluster/generate.h"
#include "cluster/validate.h"
#include "gateway/gateway_config.h"
#include "io/clock.h"
#include "io/signal_reader.h"

namespace listcast::cli {
namespace {

namespace fs = std::filesystem;

// Nodes are ready in well under a second; this allows for a heavily loaded machine.
constexpr Duration kStartTimeout = 60s;
constexpr int kReadyPollIntervalMs = 20;

// Returns 0 after the timeout.
int wait_for_signal(io::SignalReader& signals, int timeout_ms) {
  pollfd request{signals.get_descriptor(), POLLIN, 0};
  ::poll(&request, 1, timeout_ms);
  return signals.read_signal().value_or(0);
}

bool is_stop_signal(int signal_number) {
  return signal_number == SIGINT || signal_number == SIGTERM;
}

// Returns false if a signal ended the wait.
bool wait_until_ready(LocalCluster& cluster, io::SignalReader& signals) {
  const TimePoint deadline = io::read_clock() + kStartTimeout;
  while (!is_stop_signal(wait_for_signal(signals, kReadyPollIntervalMs))) {
    const std::optional<std::string> unready_name = cluster.find_unready_node();
    if (const std::vector<std::string> messages = cluster.reap_nodes(); !messages.empty()) {
      throw CommandError(ExitCode::kFailure, messages.front());
    }
    if (!unready_name) return true;
    if (io::read_clock() < deadline) continue;
    throw CommandError(
        ExitCode::kFailure,
        fmt::format("{} is not ready after {} s; see {}", *unready_name, to_seconds(kStartTimeout),
                    cluster.get_log_file(*unready_name).string()));
  }
  return false;
}

void supervise_cluster(LocalCluster& cluster, io::SignalReader& signals) {
  const bool has_terminal = ::isatty(STDIN_FILENO) != 0;
  while (true) {
    const int signal_number = wait_for_signal(signals, -1);
    if (is_stop_signal(signal_number)) return;
    // A closed terminal also sends SIGHUP.
    if (signal_number == SIGHUP && has_terminal && ::isatty(STDIN_FILENO) == 0) return;
    for (const std::string& message : cluster.reap_nodes()) fmt::print(stderr, "{}\n", message);
    if (signal_number != SIGHUP) continue;
    try {
      cluster.apply_cluster_file();
    } catch (const cluster::ConfigError& error) {
      fmt::print(stderr, "Not reloaded: {}\n", error.what());
    }
  }
}

// Returns an error message, or an empty string.
std::string check_webhook_url(const std::string& text) {
  try {
    http::Url::parse(text);
    return "";
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

class UpCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.option_defaults()->always_capture_default();
    app.add_option("--sites", site_count_, "Number of sites, named site-0, site-1, ...")
        ->check(CLI::Range(1U, 32U));
    app.add_option("--relays-per-site", relays_per_site_, "Number of relays in each site")
        ->check(CLI::Range(1U, 32U));
    app.add_option("--gateways-per-site", gateways_per_site_, "Number of gateways in each site")
        ->check(CLI::Range(0U, 32U));
    app.add_option("--replicas", spec_.directory.replica_count, "Number of directory replicas")
        ->check(CLI::IsMember({1, 3, 5}));
    app.add_option("--max-threads,--workers", spec_.relay.max_thread_count,
                   "The most forwarding threads per relay")
        ->check(CLI::Range(1U, cluster::kMaxThreadCount));
    app.add_option("--state-directory", state_directory_,
                   "Where to write the cluster file, keys, data and logs")
        ->type_name("DIRECTORY");
    app.add_flag("--ipv6", is_ipv6_, "Use ::1 instead of 127.0.0.1");
    const auto add_port_option = [&](const char* name, uint16_t& port, const char* description) {
      app.add_option(name, port, description)
          ->type_name("PORT")
          ->default_str("")
          ->check(CLI::Range(1, UINT16_MAX));
    };
    add_port_option("--first-port", first_port_,
                    "Use the ports from this one, as in a hosts file, instead of random free ones");
    add_port_option("--meeting-port", meeting_port_, "Of the meeting page and LIVEKIT_URL");
    add_port_option("--dashboard-port", dashboard_port_, "Of the dashboard");
    app.add_flag("--existing", is_existing_,
                 "Run the cluster.toml, keys.toml and data already in the state directory")
        ->excludes("--sites", "--relays-per-site", "--gateways-per-site", "--replicas", "--workers",
                   "--ipv6", "--first-port", "--meeting-port", "--dashboard-port");
    BackendOptions& backend = local_options_.backend;
    add_port_option("--backend-port", backend.api_port,
                    "Serve the backend API; backend.env gets its URL and secret");
    app.add_option("--webhook", backend.webhook_url,
                   "Post events to this URL; backend.env gets their secret")
        ->type_name("URL")
        ->check(check_webhook_url);
    app.add_option("--livekit-webhook", backend.livekit_webhook_url,
                   "Post LiveKit's webhook events to this URL")
        ->type_name("URL")
        ->check(check_webhook_url)
        ->excludes("--webhook");
    app.add_option("--backend-file", local_options_.backend_file,
                   "Instead of the last three: serve the API and send webhooks as this file says")
        ->envname("LISTCAST_BACKEND_FILE")
        ->type_name("FILE")
        ->default_str("")
        ->excludes("--backend-port", "--webhook", "--livekit-webhook");
    app.add_flag("--turn", local_options_.runs_turn_server, "Also run coturn for the gateways");
    options_.add_json_option(app);
    app.footer(
        "SIGINT and SIGTERM stop the cluster. SIGHUP applies changes to its cluster and keys "
        "files,\nand starts every node that is not running.");
  }

  ExitCode run_command() override {
    io::SignalReader signals({SIGINT, SIGTERM, SIGHUP, SIGCHLD});
    const io::FileDescriptor lock = lock_state_directory(state_directory_);
    // An invalid file must not cost the previous cluster's data.
    if (!local_options_.backend_file.empty())
      backend::load_backend_config(local_options_.backend_file);
    if (!is_existing_) generate_files();
    LocalCluster cluster(state_directory_, local_options_);
    cluster.apply_cluster_file();
    if (!wait_until_ready(cluster, signals)) return ExitCode::kSuccess;
    print_cluster(cluster);
    supervise_cluster(cluster, signals);
    return ExitCode::kSuccess;
  }

 private:
  fs::path get_cluster_file() const { return fs::path(state_directory_) / kClusterFileName; }
  fs::path get_keys_file() const { return fs::path(state_directory_) / kKeysFileName; }

  void generate_files() {
    for (uint32_t index = 0; index < site_count_; ++index) {
      spec_.sites.push_back({.name = fmt::format("site-{}", index),
                             .relay_count = relays_per_site_,
                             .gateway_count = gateways_per_site_});
    }
    for (uint32_t index = 0; index < spec_.directory.replica_count; ++index) {
      ++spec_.sites[index % site_count_].directory_count;
    }
    SocketAddress loopback = SocketAddress::from_ipv4(0x7f000001, 0);
    if (is_ipv6_) loopback.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
    SystemRandom random;
    const auto [config, keys] = cluster::generate_cluster(spec_, make_allocator(loopback), random);
    replace_generated_cluster(state_directory_, config, keys);
  }

  cluster::AddressAllocator make_allocator(const SocketAddress& host) const {
    return [this, host, meeting_port = meeting_port_,
            allocate_address = first_port_ == 0
                                   ? cluster::make_free_port_allocator(host)
                                   : cluster::make_next_port_allocator({}, {host}, first_port_)](
               const cluster::AddressRequest& request) mutable -> cluster::NodeAddress {
      if (request.port_kind == cluster::PortKind::kHttp && meeting_port != 0)
        return {host.with_port(std::exchange(meeting_port, 0))};
      if (request.node_kind == cluster::NodeKind::kMonitor && dashboard_port_ != 0)
        return {host.with_port(dashboard_port_)};
      const std::array reserved_ports{meeting_port_, dashboard_port_,
                                      local_options_.backend.api_port};
      while (true) {
        const cluster::NodeAddress address = allocate_address(request);
        if (std::ranges::count(reserved_ports, address.advertised.port) == 0) return address;
      }
    };
  }

  void print_cluster(const LocalCluster& cluster) const {
    nlohmann::json nodes = nlohmann::json::array();
    std::vector<TableRow> rows = {{"NODE", "PID", "ADMIN ADDRESS"}};
    for (const NodeSummary& node : list_nodes(cluster.get_config())) {
      const pid_t pid = cluster.get_pid(node.name);
      rows.push_back({node.name, std::to_string(pid), node.admin_address.to_string()});
      nodes.push_back({{"name", node.name},
                       {"kind", node.kind},
                       {"site", node.site},
                       {"pid", pid},
                       {"admin_address", node.admin_address.to_string()}});
    }
    const std::string dashboard_url = cluster.get_config().monitors.empty()
                                          ? "none"
                                          : fmt::format("http://{}/", rows.back().back());
    const auto& gateways = cluster.get_config().gateways;
    const std::string meeting_url = gateways.empty() ? "none" : gateways.front().get_url() + "/";
    const std::string setup = state_directory_ == kDefaultStateDirectory
                                  ? "in this directory:"
                                  : fmt::format("after `export LISTCAST_CLUSTER={}`:",
                                                fs::absolute(get_cluster_file()).string());
    options_.print_result(
        {{"cluster_file", fs::absolute(get_cluster_file())},
         {"keys_file", fs::absolute(get_keys_file())},
         {"dashboard_url", dashboard_url},
         {"meeting_url", meeting_url},
         {"nodes", nodes}},
        fmt::format(
            "{}\nThe cluster is ready. Its files and logs are in {}. Ctrl-C stops it.\n"
            "Meeting page: {}\n"
            "Dashboard: {} (sign in with the output of `listcast token admin`)\n\n"
            "In another terminal, {}\n"
            "  listcast status\n"
            "  listcast join --token \"$(listcast token create --call demo --identity ann)\"\n"
            "  listcast call show demo\n",
            format_table(rows), state_directory_, meeting_url, dashboard_url, setup));
  }

  CommonOptions options_;
  LocalOptions local_options_;
  cluster::ClusterSpec spec_{.name = "local", .monitor_count = 1};
  uint32_t site_count_ = 3;
  uint32_t relays_per_site_ = 2;
  uint32_t gateways_per_site_ = 1;
  // 0 for free ports.
  uint16_t first_port_ = 0;
  uint16_t meeting_port_ = 0;
  uint16_t dashboard_port_ = 0;
  bool is_ipv6_ = false;
  bool is_existing_ = false;
  std::string state_directory_ = kDefaultStateDirectory;
};

const Registration<UpCommand> kUp("up", "Run a whole cluster on loopback until interrupted");

}  // namespace
}  // namespace listcast::cli
