#include <spdlog/spdlog.h>

#include <CLI/App.hpp>
#include <csignal>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/node_runner.h"
#include "cluster/keys_file.h"
#include "io/event_loop.h"
#include "io/process_resources.h"
#include "io/signal_reader.h"
#include "monitor/monitor.h"

namespace listcast::cli {
namespace {

cluster::ClusterKeys load_monitor_keys(const node::NodeOptions& options) {
  cluster::ClusterKeys keys = cluster::load_cluster_keys(options.keys_file);
  cluster::require_keys(keys, cluster::KeyRole::kMonitor);
  return keys;
}

void reload_files(const node::NodeOptions& options, monitor::Monitor& monitor) {
  monitor.run_reload(options.wrap_reload([&] {
    monitor.reload_cluster(options.config_source->load_config(), load_monitor_keys(options));
  }));
}

class MonitorCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    options_.add_options(app);
    app.add_option("--retention-days", retention_days_, "Delete events older than this")
        ->check(CLI::Range(1, 3650))
        ->capture_default_str();
    app.add_option("--retention-mib", retention_mib_, "Delete the oldest events above this size")
        ->check(CLI::Range(1, 1 << 20))
        ->capture_default_str();
    app.footer("SIGHUP reloads the cluster and keys files. SIGTERM and SIGINT stop the monitor.");
  }

  bool is_node() const override { return true; }

  ExitCode run_command() override {
    run_following_node(options_.get_node_options(/*needs_data_directory=*/true),
                       std::bind_front(&MonitorCommand::run_monitor, this));
    return ExitCode::kSuccess;
  }

 private:
  void run_monitor(const node::NodeOptions& options) const {
    const cluster::ClusterConfig config = options.config_source->load_config();
    const SocketAddress address =
        get_node(config.monitors, "monitor", options.name).admin_address.get_listen_address();

    io::raise_descriptor_limit();  // Each pending poll of a relay has four descriptors.
    // One reader would return SIGHUP first, for as long as reloads keep coming.
    io::SignalReader reload_signals{SIGHUP};
    const io::SignalReader stop_signals{SIGINT, SIGTERM};
    monitor::Monitor monitor({.name = options.name,
                              .listen_address = address,
                              .data_directory = options.data_directory,
                              .retention = {retention_days_ * 24h, retention_mib_ << 20}},
                             config, load_monitor_keys(options));
    spdlog::info("monitor {} serves http://{}/", options.name, address.to_string());

    io::EventLoop loop;
    bool is_running = true;
    loop.add_reader(stop_signals.get_descriptor(), [&] { is_running = false; });
    loop.add_reader(reload_signals.get_descriptor(), [&] {
      if (reload_signals.read_signal()) reload_files(options, monitor);
    });
    while (is_running) loop.run_once(kNever);
  }

  NodeProcessOptions options_;
  int64_t retention_days_ = monitor::Retention().max_age / 24h;
  uint64_t retention_mib_ = monitor::Retention().max_size_bytes >> 20;
};

const Registration<MonitorCommand> kMonitor("monitor", "Run one monitor, with its dashboard");

}  // namespace
}  // namespace listcast::cli
