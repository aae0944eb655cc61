#include "gateway/gateway_node.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <csignal>
#include <nlohmann/json.hpp>
#include <numeric>

#include "admin/admin_server.h"
#include "admin/periodic_task.h"
#include "backend/twirp_forwarding.h"
#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "gateway/gateway_status.h"
#include "gateway/leave_api.h"
#include "gateway/livekit/livekit_api.h"
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/public_api.h"
#include "gateway/sdk_service.h"
#include "gateway/signaling_dispatcher.h"
#include "gateway/telemetry_api.h"
#include "gateway/whip/whip_api.h"
#include "io/clock.h"
#include "io/clock_id.h"
#include "io/cpu_affinity.h"
#include "io/huge_pages.h"
#include "io/process_resources.h"
#include "io/signal_reader.h"
#include "io/thread_priority.h"
#include "node/interface_monitor.h"

namespace listcast::gateway {
namespace {

constexpr Duration kDrainPollInterval = 50ms;
// Their clients resume at the gateway that they have, without a handshake.
constexpr size_t kForwardedClosesPerPoll = 10;
// Huge pages save a loaded gateway about 3% (journal/gateway-event-loop.md).
constexpr Duration kCollapseInterval = 500ms;
constexpr double kMinCollapseUtilization = 0.1;
// A browser loads the page on so many connections, and all that fit the gateway may do so at once.
// The upper limit bounds the memory of a flood.
constexpr size_t kHttpConnectionsPerBrowser = 6;
constexpr size_t kMinHttpConnectionCount = 256;
constexpr size_t kMaxHttpConnectionCount = 4096;

size_t choose_thread_count(const GatewayOptions& options) {
  return options.thread_count.value_or(std::min(
      static_cast<size_t>(std::ceil(io::count_usable_processors())), MediaThreadPool::kMaxSize));
}

// The media threads, the two HTTP servers, the telemetry and the signals of one gateway process.
class GatewayNode {
 public:
  GatewayNode(const GatewayOptions& options, size_t thread_count)
      : options_(options),
        config_(load_gateway_config(options)),
        max_connection_count_(
            options.max_connection_count.value_or(kDefaultConnectionCountPerThread * thread_count)),
        threads_({config_, max_connection_count_, io::read_clock_id()}, thread_count),
        interface_monitor_(get_node().media_address.get_listen_address()),
        sdk_service_(config_->topology->get_config(), options.max_tunnel_count),
        public_server_(make_public_options()),
        admin_server_(make_admin_options()) {
    sample_telemetry();
    loop_.add_reader(signals_.get_descriptor(), [this] { handle_signal(); });
    public_server_.add_websocket_route({.pattern = "/v1/signal"},
                                       [this](const http::HttpRequest&, const auto& websocket) {
                                         return dispatcher_.accept_json_websocket(websocket);
                                       });
    livekit_api_.add_routes(public_server_);
    add_whip_routes(public_server_, dispatcher_, [this] { return get_config(); });
    sdk_service_.add_routes(public_server_);
    add_leave_route(
        public_server_, [this] { return get_config(); },
        std::bind_front(&SignalingDispatcher::accept_leave, &dispatcher_));
    add_public_routes(
        public_server_, [this] { return get_config(); }, options.issues_tokens);
    admin_server_.add_route(http::Method::kGet, "/v1/status", [this](const http::HttpRequest&) {
      return http::make_json_response(describe_status(get_status()));
    });
    add_telemetry_routes(admin_server_, telemetry_, drain_exit_, [this] { return get_status(); });
    admin_server_.add_route(http::Method::kPost, "/v1/drain", [this](const http::HttpRequest&) {
      request_drain();
      return http::make_json_response({{"draining", true}});
    });
    // A media thread then passes all messages of a round to the HTTP thread at once.
    io::disable_wakeup_preemption();
    public_server_.start();
    admin_server_.start();
    spdlog::info("gateway {} serves browsers on {}", get_node().name,
                 get_node().http_address.get_listen_address().to_string());
  }

  void run() {
    const admin::PeriodicTask sampler(telemetry::kSampleInterval, telemetry::kSampleInterval,
                                      [this] { sample_telemetry(); });
    for (TimePoint now; !should_stop(now); now = io::read_clock()) {
      loop_time_ = io::read_clock();
      if (now >= collapse_time_) collapse_memory(now);
      if (now >= forwarding_end_time_)
        livekit_api_.get_forwarder().close_sessions(kForwardedClosesPerPoll);
      loop_.run_once(stop_time_ == kNever ? collapse_time_ : now + kDrainPollInterval);
    }
    livekit_api_.get_forwarder().stop();
    spdlog::info("gateway {} stops", get_node().name);
  }

 private:
  const cluster::GatewayNode& get_node() const { return config_->node; }

  void check_url(const cluster::GatewayNode& node) const {
    if (!options_.tls || node.url.starts_with("https://")) return;
    throw cluster::ConfigError(
        fmt::format("with TLS, gateway {} needs an https:// url in the cluster file, which "
                    "gateway_urls of the hosts file sets",
                    node.name));
  }

  http::ServerOptions make_public_options() {
    check_url(get_node());
    const SocketAddress address = get_node().http_address.get_listen_address();
    // The surplus lets a full gateway say so.
    return {.host = address.get_host(),
            .port = address.port,
            .tls = options_.tls,
            .run_handshake_step = std::bind_front(&MediaThreadPool::post_tls_step, &threads_),
            .thread_count = backend::kMaxTwirpRequestCount,
            .max_connection_count =
                std::clamp(std::min(kHttpConnectionsPerBrowser * max_connection_count_,
                                    io::raise_descriptor_limit() / 4),
                           kMinHttpConnectionCount, kMaxHttpConnectionCount),
            .max_websocket_count = 2 * max_connection_count_ + 16 +
                                   SdkService::get_max_websocket_count(options_.max_tunnel_count),
            .long_target_prefix = std::string(kLiveKitPathPrefix)};
  }

  admin::AdminServerOptions make_admin_options() {
    const SocketAddress address = get_node().admin_address.get_listen_address();
    return {.host = address.get_host(),
            .port = address.port,
            .tokens = config_->keys.gateway,
            .derive_token = cluster::derive_gateway_key,
            .check_readiness = [this] { return find_problem(get_status()); },
            .collect_metrics =
                [this](admin::MetricsWriter& writer) {
                  const GatewayStatus status = get_status();
                  write_metrics(status, writer);
                  write_telemetry_metrics(telemetry_, status.config->node.name, writer);
                  sdk_service_.write_metrics(writer);
                }};
  }

  // Netlink requests wait while the kernel reconfigures any interface, so a thread of its own runs
  // this.
  void sample_telemetry() {
    const TimePoint now = io::read_clock();
    // The task catches up after a pause.
    if (now < sample_time_ + telemetry::kSampleInterval / 2) return;
    sample_time_ = now;
    GatewaySample total;
    std::vector<BrowserSample> browsers;
    std::vector<RelaySessionSample> relay_sessions;
    std::vector<SocketAddress> addresses;
    uint64_t unconfirmed_batch_count = 0;
    for (const ThreadSample& sample : threads_.visit_threads(
             [](MediaThread& thread) { return thread.take_sample(io::read_clock()); })) {
      total.packet_count += sample.gateway.packet_count;
      total.overflow_count += sample.gateway.overflow_count;
      total.send_failure_count += sample.gateway.send_failure_count;
      total.relay_send_failure_count += sample.gateway.relay_send_failure_count;
      total.max_delay = std::max(total.max_delay, sample.gateway.max_delay);
      total.limits_video |= sample.gateway.limits_video;
      total.connectivity.merge_sample(sample.gateway.connectivity);
      unconfirmed_batch_count += sample.unconfirmed_batch_count;
      for (const BrowserSample& browser : sample.browsers)
        addresses.push_back(browsers.emplace_back(browser).address);
      for (const RelaySessionSample& session : sample.relay_sessions)
        addresses.push_back(relay_sessions.emplace_back(session).address);
    }
    const node::InterfaceSample interfaces =
        interface_monitor_.take_sample(now, addresses, unconfirmed_batch_count);
    total.interface_receive_drop_count = interfaces.receive_drop_count;
    total.interface_send_drop_count = interfaces.send_drop_count;
    for (size_t index = 0; index < threads_.get_size(); ++index)
      threads_.get_thread(index).find_send_drop_log()->add_unidentified_batches(
          interfaces.send_drop_count);
    telemetry_.add_round(now, total, browsers, relay_sessions);

    const std::pair batch_sizes(interfaces.confirmed_batch_size, interfaces.reported_batch_size);
    if (std::exchange(batch_sizes_, batch_sizes) == batch_sizes) return;
    threads_.visit_threads([&](MediaThread& thread) {
      thread.set_batch_sizes(interfaces.confirmed_batch_size, interfaces.reported_batch_size);
    });
  }

  void collapse_memory(TimePoint now) {
    collapse_time_ = now + kCollapseInterval;
    if (get_status().load.utilization.total > kMinCollapseUtilization)
      memory_collapser_.collapse_new_memory();
  }

  // These three are thread-safe.
  std::shared_ptr<const GatewayConfig> get_config() {
    const std::lock_guard lock(config_mutex_);
    return config_;
  }

  GatewayStatus get_status() const {
    GatewayStatus status = threads_.get_status();
    status.is_draining = is_draining_;
    status.is_cut_off_from_browsers = telemetry_.get_status().is_cut_off_from_browsers;
    status.update_time = std::min(status.update_time, loop_time_.load());
    return status;
  }

  void request_drain() {
    if (is_draining_.exchange(true)) return;
    sdk_service_.start_drain();
    loop_.post([this] { start_drain(); });
  }

  void start_drain() {
    spdlog::info("gateway {} drains", get_node().name);
    const Duration timeout = config_->topology->get_config().relay.drain_timeout;
    stop_time_ = std::min(stop_time_, io::read_clock() + timeout);
    forwarding_end_time_ = io::read_clock() + LiveKitSignaling::kMigrationDelay;
    const size_t session_count = count_sessions();
    // The monitors would otherwise take the exit for a crash.
    if (session_count > 0) drain_exit_.postpone_exit(io::read_clock());
    const auto pacer = std::make_shared<DrainPacer>(session_count, timeout);
    threads_.visit_threads(
        [&](MediaThread& thread) { thread.get_core().start_drain(io::read_clock(), pacer); });
  }

  size_t count_sessions() {
    const std::vector<size_t> counts = threads_.visit_threads(
        [](MediaThread& thread) { return thread.get_core().count_sessions(); });
    return std::reduce(counts.begin(), counts.end(), livekit_api_.get_forwarder().count_sessions());
  }

  bool should_stop(TimePoint now) {
    return now >= stop_time_ || (stop_time_ != kNever && count_sessions() == 0 &&
                                 !sdk_service_.has_clients() && drain_exit_.try_exit(now));
  }

  void handle_signal() {
    switch (signals_.read_signal().value_or(0)) {
      case SIGHUP:
        return reload_config();
      case SIGTERM:
        return request_drain();
      case SIGINT:
        options_.node.report_interrupt();
        stop_time_ = {};
        return;
      default:
        return;
    }
  }

  void reload_config() {
    admin_server_.run_reload(options_.node.wrap_reload([this] {
      auto config = load_gateway_config(options_);
      cluster::check_node_reload(config_->topology->get_config(), config->topology->get_config());
      cluster::check_start_settings(config_->topology->get_config(), config->topology->get_config(),
                                    get_node().name);
      check_url(config->node);
      public_server_.reload_certificate();
      admin_server_.set_tokens(config->keys.gateway);
      sdk_service_.set_config(config->topology->get_config());
      threads_.visit_threads([&](MediaThread& thread) {
        thread.get_core().set_config(io::read_clock(), config);
        thread.update_status();
      });
      const std::lock_guard lock(config_mutex_);
      config_ = std::move(config);
    }));
  }

  const GatewayOptions options_;
  io::SignalReader signals_{SIGHUP, SIGINT, SIGTERM};
  io::EventLoop loop_;
  // Only the main thread changes `config_`, and the others read it under the mutex.
  std::mutex config_mutex_;
  std::shared_ptr<const GatewayConfig> config_;
  const size_t max_connection_count_;
  MediaThreadPool threads_;
  SignalingDispatcher dispatcher_{threads_, [this] { return get_config(); }};
  std::atomic<bool> is_draining_ = false;
  // kNever until a drain starts.
  TimePoint stop_time_ = kNever;
  node::DrainExit drain_exit_;
  GatewayTelemetry telemetry_;
  node::InterfaceMonitor interface_monitor_;
  // InterfaceSample::confirmed_batch_size and reported_batch_size, as the sockets have them.
  std::pair<size_t, size_t> batch_sizes_;
  TimePoint sample_time_;
  io::MemoryCollapser memory_collapser_;
  TimePoint collapse_time_;
  // When the main thread, which handles signals and drains, last ran.
  std::atomic<TimePoint> loop_time_ = io::read_clock();
  SdkService sdk_service_;
  LiveKitApi livekit_api_{dispatcher_, [this] { return get_config(); }, is_draining_,
                          options_.tls.has_value()};
  // When a drain starts to close the WebSockets that this gateway forwards.
  TimePoint forwarding_end_time_ = kNever;
  http::Server public_server_;
  admin::AdminServer admin_server_;
};

}  // namespace

void run_gateway(const GatewayOptions& options) {
  io::raise_descriptor_limit();
  GatewayNode(options, choose_thread_count(options)).run();
}

}  // namespace listcast::gateway
