#include "node/relay_node.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cluster/cluster_file.h"
#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "cluster/keys_file.h"
#include "cluster/reload.h"
#include "io/event_loop.h"
#include "io/signal_reader.h"
#include "node/worker_pool.h"

namespace listcast::node {
namespace {

const cluster::RelayNode& get_own_node(const NodeOptions& options,
                                       const relay::RelayConfig& config) {
  const auto* node = cluster::find_node(config.topology->get_config().relays, options.name);
  if (node == nullptr) {
    throw cluster::ConfigError(
        fmt::format("{}: no relay is named \"{}\"", options.cluster_file.string(), options.name));
  }
  return *node;
}

relay::RelayConfig load_config(const NodeOptions& options) {
  relay::RelayConfig config{
      std::make_shared<topology::Topology>(cluster::load_cluster_config(options.cluster_file)),
      cluster::load_cluster_keys(options.keys_file)};
  cluster::require_keys(config.keys, cluster::KeyRole::kRelay);
  return config;
}

// The workers, the HTTP API and the signals of one relay process.
class RelayNode {
 public:
  explicit RelayNode(const NodeOptions& options)
      : options_(options), config_(load_config(options)) {
    const cluster::RelayNode& node = get_own_node(options_, config_);
    const uint32_t worker_count = config_.topology->get_config().relay.worker_count;
    for (uint32_t index = 0; index < worker_count; ++index) {
      workers_.push_back(std::make_unique<RelayWorker>(node, index, config_, ledger_, [this] {
        loop_.post([this] { is_running_ = is_running_ && ++drained_count_ < workers_.size(); });
      }));
    }
    pool_.emplace(workers_);
    api_ = start_relay_api(node.admin_address.get_listen_address(), config_.keys.admin,
                           {node.id,
                            [this] {
                              const std::lock_guard lock(config_mutex_);
                              return config_.topology;
                            },
                            [this](const RelayWorkerVisitor& visitor) {
                              for (const auto& worker : workers_) worker->visit_core(visitor);
                            },
                            [this] { return is_draining_.load(); }, [this] { start_drain(); },
                            [this] {
                              const std::lock_guard lock(config_mutex_);
                              return cluster::compute_fingerprint(config_.keys,
                                                                  cluster::KeyRole::kRelay);
                            }});
    loop_.add_reader(signals_.get_descriptor(), [this] { handle_signal(); });
    spdlog::info("relay {} (id {}) serves clients on {} with {} worker(s)", node.name,
                 to_integer(node.id), node.client_address.get_listen_address().to_string(),
                 worker_count);
  }

  void run() {
    while (is_running_) loop_.run_once(kNever);
    spdlog::info("relay {} stops", options_.name);
  }

 private:
  void handle_signal() {
    const std::optional<int> signal = signals_.read_signal();
    if (signal == SIGHUP) {
      reload_config();
    } else if (signal == SIGTERM) {
      start_drain();
    } else if (signal == SIGINT) {
      is_running_ = false;
    }
  }

  void start_drain() {
    if (is_draining_.exchange(true)) return;
    spdlog::info("relay {} drains", options_.name);
    for (const auto& worker : workers_) worker->start_drain();
    pool_->wake_threads();
  }

  void reload_config() {
    try {
      relay::RelayConfig config = load_config(options_);
      check_reloadable(config);
      for (const auto& worker : workers_) worker->apply_config(config);
      pool_->wake_threads();
      api_->set_tokens(config.keys.admin);
      const std::lock_guard lock(config_mutex_);
      config_ = std::move(config);
      spdlog::info("relay {} reloaded its configuration", options_.name);
    } catch (const cluster::ConfigError& error) {
      spdlog::error("reload refused, the previous configuration stays in effect: {}", error.what());
    }
  }

  void check_reloadable(const relay::RelayConfig& config) const {
    cluster::check_reload(config_.topology->get_config(), config.topology->get_config());
    const auto get_fixed_settings = [this](const relay::RelayConfig& source) {
      const cluster::RelayNode& node = get_own_node(options_, source);
      const cluster::RelayConfig& settings = source.topology->get_config().relay;
      return std::tuple(node.id, node.client_address.get_listen_address(),
                        node.peer_address.get_listen_address(),
                        node.admin_address.get_listen_address(), settings.telemetry);
    };
    if (get_fixed_settings(config) != get_fixed_settings(config_)) {
      throw cluster::ConfigError(
          "a change of this relay's id or listen addresses, or of telemetry, needs a restart");
    }
  }

  const NodeOptions options_;
  io::SignalReader signals_{SIGHUP, SIGINT, SIGTERM};
  io::EventLoop loop_;
  // Guards `config_` against the HTTP threads. Only the main thread changes it.
  std::mutex config_mutex_;
  relay::RelayConfig config_;
  std::atomic<bool> is_draining_ = false;
  // The only value that the workers share.
  std::shared_ptr<relay::LoadLedger> ledger_ = std::make_shared<relay::LoadLedger>();
  bool is_running_ = true;
  size_t drained_count_ = 0;
  std::vector<std::unique_ptr<RelayWorker>> workers_;
  std::optional<WorkerPool> pool_;
  std::unique_ptr<admin::AdminServer> api_;
};

}  // namespace

void run_relay(const NodeOptions& options) {
  RelayNode(options).run();
}

}  // namespace listcast::node
