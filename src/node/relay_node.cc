#include "node/relay_node.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "cluster/keys_file.h"
#include "cluster/reload.h"
#include "fleet/config_codec.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "io/signal_reader.h"
#include "node/drain_exit.h"
#include "node/relay_thread_pool.h"
#include "node/version_warning.h"

namespace listcast::node {
namespace {

constexpr Duration kDrainPollInterval = 50ms;
constexpr Duration kVersionCheckInterval = 5s;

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
      std::make_shared<topology::Topology>(options.config_source->load_config()),
      cluster::load_cluster_keys(options.keys_file)};
  cluster::require_keys(config.keys, cluster::KeyRole::kRelay);
  return config;
}

// The forwarding threads, the HTTP API and the signals of one relay process.
class RelayNode {
 public:
  explicit RelayNode(const NodeOptions& options)
      : options_(options), config_(load_config(options)) {
    const cluster::RelayNode& node = get_own_node(options_, config_);
    pool_.emplace(node, config_, [this] { loop_.post([this] { pool_->sample_interfaces(); }); });
    api_ = start_relay_api(
        node.admin_address.get_listen_address(), config_.keys.admin,
        {node.id,
         [this] {
           const std::lock_guard lock(config_mutex_);
           return config_.topology;
         },
         [this](const RelayThreadVisitor& visitor) {
           pool_->visit_threads([&](RelayThread& thread) {
             visitor(thread.get_core().get_telemetry(), thread.get_status());
           });
         },
         [this] { return is_draining_.load(); }, [this] { start_drain(); },
         [this] {
           const std::lock_guard lock(config_mutex_);
           return cluster::compute_fingerprint(config_.keys, cluster::KeyRole::kRelay);
         },
         [this] { return pool_->get_host_status(); },
         [this] {
           const std::lock_guard lock(config_mutex_);
           return former_relays_;
         },
         [this](CallId call) { return list_attachments(call); },
         [this] { return sign_followed_config(); }, [this] { return postpone_exit(); }});
    loop_.add_reader(signals_.get_descriptor(), [this] { handle_signal(); });
    spdlog::info("relay {} (id {}) serves clients on {}", node.name, to_integer(node.id),
                 node.client_address.get_listen_address().to_string());
  }

  void run() {
    while (is_running_ && !has_drain_ended(io::read_clock())) {
      loop_.run_once(io::read_clock() +
                     (is_draining_ ? kDrainPollInterval : kVersionCheckInterval));
      check_peer_versions(io::read_clock());
    }
    spdlog::info("relay {} stops", options_.name);
  }

 private:
  void check_peer_versions(TimePoint now) {
    if (now < version_check_time_) return;
    version_check_time_ = now + kVersionCheckInterval;
    uint64_t count = 0;
    pool_->visit_threads([&](RelayThread& thread) {
      count += thread.get_core().get_telemetry().get_drop_count(
          telemetry::DropReason::kUnsupportedVersion);
    });
    version_warning_.check_count(now, count);
  }

  std::vector<telemetry::AttachmentState> list_attachments(CallId call) {
    std::vector<telemetry::AttachmentState> attachments;
    pool_->visit_threads([&](RelayThread& thread) {
      std::ranges::move(thread.get_core().get_attachments().list_members(io::read_clock(), call),
                        std::back_inserter(attachments));
    });
    return attachments;
  }

  std::string sign_followed_config() {
    const cluster::FilePointer file = options_.config_source->get_state().files.followed;
    std::unique_lock lock(config_mutex_);
    const cluster::ClusterKeys keys{.admin = config_.keys.admin};
    lock.unlock();
    return file ? fleet::sign_config({*file}, keys) : "";
  }

  void handle_signal() {
    const std::optional<int> signal = signals_.read_signal();
    if (signal == SIGHUP) {
      reload_config();
    } else if (signal == SIGTERM) {
      start_drain();
    } else if (signal == SIGINT) {
      options_.report_interrupt();
      is_running_ = false;
    }
  }

  void start_drain() {
    if (is_draining_.exchange(true)) return;
    spdlog::info("relay {} drains", options_.name);
    drain_time_ = io::read_clock();
    pool_->start_drain();
    loop_.post([] {});
  }

  bool has_drain_ended(TimePoint now) {
    if (!is_draining_ || !pool_->is_drained()) return false;
    return now - config_.topology->get_config().relay.drain_timeout >= drain_time_.load() ||
           drain_exit_.try_exit(now);
  }

  // Until their probes have expired, the relay still lists the calls that have obeyed its notice.
  Duration postpone_exit() {
    const TimePoint now = io::read_clock();
    if (now - telemetry::kProbeEvidenceTimeout < drain_time_.load() || pool_->is_drained())
      return {};
    return drain_exit_.postpone_exit(now);
  }

  void reload_config() {
    api_->run_reload(options_.wrap_reload([this] {
      relay::RelayConfig config = load_config(options_);
      check_reloadable(config);
      pool_->apply_config(config);
      api_->set_tokens(config.keys.admin);
      const std::lock_guard lock(config_mutex_);
      former_relays_.record_reload(io::read_clock(), *config_.topology, *config.topology);
      config_ = std::move(config);
    }));
  }

  void check_reloadable(const relay::RelayConfig& config) const {
    get_own_node(options_, config);
    const cluster::ClusterConfig& previous = config_.topology->get_config();
    cluster::check_node_reload(previous, config.topology->get_config());
    cluster::check_start_settings(previous, config.topology->get_config(), options_.name);
  }

  const NodeOptions options_;
  io::SignalReader signals_{SIGHUP, SIGINT, SIGTERM};
  io::EventLoop loop_;
  // Guards the next two against the HTTP threads. Only the main thread changes them.
  std::mutex config_mutex_;
  relay::RelayConfig config_;
  telemetry::FormerRelays former_relays_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<TimePoint> drain_time_ = kNever;
  DrainExit drain_exit_;
  bool is_running_ = true;
  TimePoint version_check_time_;
  VersionWarning version_warning_;
  std::optional<RelayThreadPool> pool_;
  std::unique_ptr<admin::AdminServer> api_;
};

}  // namespace

void run_relay(const NodeOptions& options) {
  RelayNode(options).run();
}

}  // namespace listcast::node
