#include "gateway/gateway_node.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin_server.h"
#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "gateway/gateway_status.h"
#include "gateway/json_signaling.h"
#include "gateway/leave_api.h"
#include "gateway/media_thread.h"
#include "gateway/public_api.h"
#include "gateway/sdk_service.h"
#include "gateway/telemetry_api.h"
#include "io/clock.h"
#include "io/clock_id.h"
#include "io/process_resources.h"
#include "io/signal_reader.h"
#include "node/interface_monitor.h"

namespace listcast::gateway {
namespace {

// Spans a poll of the monitors, which would otherwise take the exit for a crash.
constexpr Duration kMinDrainDuration = 2s;
constexpr Duration kStatusInterval = 100ms;

// The media thread, the two HTTP servers and the signals of one gateway process.
class GatewayNode {
 public:
  explicit GatewayNode(const GatewayOptions& options)
      : options_(options),
        config_(load_gateway_config(options.node, options.issues_tokens)),
        thread_({config_, options.max_connection_count, io::read_clock_id()}),
        interface_monitor_(get_node().media_address.get_listen_address()),
        sdk_service_(config_->topology->get_config(), options.max_tunnel_count),
        public_server_(make_public_options()),
        admin_server_(make_admin_options()) {
    update_status();
    sample_telemetry();
    loop_.add_reader(signals_.get_descriptor(), [this] { handle_signal(); });
    public_server_.add_websocket_route({.pattern = "/v1/signal"},
                                       [this](const http::HttpRequest&, const auto& websocket) {
                                         return accept_websocket(websocket);
                                       });
    sdk_service_.add_routes(public_server_);
    add_leave_route(
        public_server_, [this] { return get_status().config; },
        std::bind_front(&GatewayNode::accept_leave, this));
    add_public_routes(
        public_server_, [this] { return get_status().config; }, options.issues_tokens);
    admin_server_.add_route(http::Method::kGet, "/v1/status", [this](const http::HttpRequest&) {
      return http::make_json_response(describe_status(get_status()));
    });
    add_telemetry_routes(admin_server_, telemetry_, [this] { return get_status(); });
    admin_server_.add_route(http::Method::kPost, "/v1/drain", [this](const http::HttpRequest&) {
      request_drain();
      return http::make_json_response({{"draining", true}});
    });
    public_server_.start();
    admin_server_.start();
    spdlog::info("gateway {} serves browsers on {}", get_node().name,
                 get_node().http_address.get_listen_address().to_string());
  }

  void run() {
    for (TimePoint now;
         now < stop_time_ && (stop_time_ == kNever || now < earliest_stop_time_ ||
                              core_.count_sessions() > 0 || sdk_service_.has_clients());
         now = io::read_clock()) {
      if (now >= status_time_) update_status();
      if (now >= sample_time_) sample_telemetry();
      thread_.run_round(std::min(status_time_, sample_time_));
    }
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
            .run_handshake_step =
                std::bind_front(&HandshakeWorker::post_tls_step, &thread_.get_worker()),
            .max_websocket_count = 2 * options_.max_connection_count + 16 +
                                   SdkService::get_max_websocket_count(options_.max_tunnel_count)};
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

  // Runs on the HTTP server's thread, like the callbacks that it returns.
  http::WebSocketCallbacks accept_websocket(const std::shared_ptr<http::WebSocket>& websocket) {
    const uint64_t id = ++last_session_id_;
    loop_.post([=, this, now = io::read_clock()] {
      core_.open_session(now, id, std::make_unique<JsonSignaling>(websocket));
    });
    return {[=, this](std::string_view message) {
              loop_.post([=, this, text = std::string(message)] {
                core_.handle_message(io::read_clock(), id, text);
              });
            },
            [=, this] { loop_.post([=, this] { core_.handle_close(io::read_clock(), id); }); },
            [socket = std::weak_ptr(websocket)] {
              const ErrorEvent error{"invalid_message",
                                     fmt::format("a message exceeds the limit of {} bytes",
                                                 http::kMaxWebSocketMessageBytes),
                                     "", true};
              if (const auto peer = socket.lock()) peer->send_text(format_event(error));
            }};
  }

  // Runs on the HTTP server's thread.
  void accept_leave(const std::shared_ptr<http::WebSocket>& websocket, std::string message) {
    loop_.post([this, websocket, id = ++last_session_id_, text = std::move(message)] {
      core_.handle_single_message(io::read_clock(), id, std::make_unique<JsonSignaling>(websocket),
                                  text);
    });
  }

  void update_status() {
    status_time_ = io::read_clock() + kStatusInterval;
    GatewayStatus status = thread_.read_status();
    const std::lock_guard lock(status_mutex_);
    status.is_draining = status_.is_draining;
    status_ = std::move(status);
  }

  // Netlink requests wait while the kernel reconfigures any interface, so another thread sends
  // them.
  void sample_telemetry() {
    const TimePoint now = io::read_clock();
    sample_time_ = kNever;
    CoreSample sample = core_.take_sample(now);
    std::vector<SocketAddress> addresses;
    for (const BrowserSample& browser : sample.browsers) addresses.push_back(browser.address);
    interface_loop_.post([this, now, sample = std::move(sample), addresses = std::move(addresses),
                          batch_count = thread_.get_socket().take_unconfirmed_batch_count(now)] {
      const node::InterfaceSample interfaces =
          interface_monitor_.take_sample(now, addresses, batch_count);
      loop_.post([this, now, sample, interfaces] { add_telemetry_round(now, sample, interfaces); });
    });
  }

  void add_telemetry_round(TimePoint now, const CoreSample& sample,
                           const node::InterfaceSample& interfaces) {
    sample_time_ = now + telemetry::kSampleInterval;
    io::UdpSocket& socket = thread_.get_socket();
    socket.set_transmit_confirmation(interfaces.confirmed_batch_size);
    socket.set_queue_drop_reporting(interfaces.reported_batch_size);
    const webrtc::Counters counters = core_.get_status().counters;
    telemetry_.add_round(
        now,
        {.packet_count = counters.received_packet_count + counters.sent_packet_count,
         .overflow_count = socket.read_drop_counts().overflow_count,
         .send_failure_count = socket.get_statistics().send_overflow_count,
         .interface_receive_drop_count = interfaces.receive_drop_count,
         .interface_send_drop_count = interfaces.send_drop_count,
         .max_delay = sample.max_delay,
         .limits_video = sample.limits_video},
        sample.browsers);
  }

  // Thread-safe, like request_drain.
  GatewayStatus get_status() {
    const std::lock_guard lock(status_mutex_);
    return status_;
  }

  void request_drain() {
    const std::lock_guard lock(status_mutex_);
    if (std::exchange(status_.is_draining, true)) return;
    sdk_service_.start_drain();
    loop_.post([this] {
      spdlog::info("gateway {} drains", get_node().name);
      const Duration timeout = config_->topology->get_config().relay.drain_timeout;
      stop_time_ = io::read_clock() + timeout;
      if (core_.count_sessions() > 0) earliest_stop_time_ = io::read_clock() + kMinDrainDuration;
      core_.start_drain(io::read_clock());
    });
  }

  void handle_signal() {
    switch (signals_.read_signal().value_or(0)) {
      case SIGHUP:
        return reload_config();
      case SIGTERM:
        return request_drain();
      case SIGINT:
        stop_time_ = {};
        return;
      default:
        return;
    }
  }

  void reload_config() {
    admin_server_.run_reload([this] {
      auto config = load_gateway_config(options_.node, options_.issues_tokens);
      cluster::check_reload(config_->topology->get_config(), config->topology->get_config());
      cluster::check_start_settings(config_->topology->get_config(), config->topology->get_config(),
                                    get_node().name);
      check_url(config->node);
      public_server_.reload_certificate();
      admin_server_.set_tokens(config->keys.gateway);
      sdk_service_.set_config(config->topology->get_config());
      config_ = std::move(config);
      core_.set_config(io::read_clock(), config_);
      update_status();
    });
  }

  const GatewayOptions options_;
  io::SignalReader signals_{SIGHUP, SIGINT, SIGTERM};
  std::shared_ptr<const GatewayConfig> config_;
  MediaThread thread_;
  io::EventLoop& loop_ = thread_.get_loop();
  GatewayCore& core_ = thread_.get_core();
  // kNever until a drain starts.
  TimePoint stop_time_ = kNever;
  TimePoint earliest_stop_time_;
  GatewayTelemetry telemetry_;
  // Only `interface_thread_` uses it.
  node::InterfaceMonitor interface_monitor_;
  io::EventLoop interface_loop_;
  std::jthread interface_thread_{[this](const std::stop_token& stop) {
    const std::stop_callback wake_loop(stop, [this] { interface_loop_.post([] {}); });
    while (!stop.stop_requested()) interface_loop_.run_once(kNever);
  }};
  TimePoint sample_time_;
  TimePoint status_time_;
  std::mutex status_mutex_;
  GatewayStatus status_;
  uint64_t last_session_id_ = 0;
  SdkService sdk_service_;
  http::Server public_server_;
  admin::AdminServer admin_server_;
};

}  // namespace

void run_gateway(const GatewayOptions& options) {
  io::raise_descriptor_limit();
  GatewayNode(options).run();
}

}  // namespace listcast::gateway
