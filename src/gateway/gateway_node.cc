#include "gateway/gateway_node.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin_server.h"
#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "gateway/browser_session.h"
#include "gateway/drain_pacer.h"
#include "gateway/gateway_status.h"
#include "gateway/leave_api.h"
#include "gateway/public_api.h"
#include "gateway/sdk_service.h"
#include "gateway/telemetry_api.h"
#include "io/clock.h"
#include "io/process_resources.h"
#include "io/signal_reader.h"
#include "node/interface_monitor.h"

namespace listcast::gateway {
namespace {

// Spans a poll of the monitors, which would otherwise take the exit for a crash.
constexpr Duration kMinDrainDuration = 2s;
constexpr Duration kStatusInterval = 100ms;
// Datagrams gather between rounds, so that a frame is read and sent on as one batch, and their
// senders wake no thread (journal/gateway-cost.md). Half of the burst of a browser's pacer.
constexpr Duration kMinRoundInterval = 1ms;

// The media thread, the two HTTP servers and the signals of one gateway process.
class GatewayNode {
 public:
  explicit GatewayNode(const GatewayOptions& options)
      : options_(options),
        context_(loop_, load_gateway_config(options.node, options.issues_tokens),
                 options.max_connection_count),
        interface_monitor_(get_node().media_address.get_listen_address()),
        sdk_service_(context_.config->topology->get_config(), options.max_tunnel_count),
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
    for (TimePoint now; now < stop_time_ && (stop_time_ == kNever || now < earliest_stop_time_ ||
                                             !sessions_.empty() || sdk_service_.has_clients());
         now = io::read_clock()) {
      start_round(now);
      if (now >= status_time_) {
        measure_load(now);
        send_drain_notices(now);
        update_status();
      }
      if (now >= sample_time_) sample_telemetry();
      wait_for_input(run_sessions());
    }
    spdlog::info("gateway {} stops", get_node().name);
  }

 private:
  void start_round(TimePoint now) {
    const TimePoint busy_time = now - get_idle_duration();
    const Duration previous_duration = busy_time - std::exchange(busy_time_, busy_time);
    const bool is_behind = previous_duration > VideoScheduler::kMaxRoundDuration;
    context_.handshakes.set_media_behind(is_behind);
    context_.admission.start_round(is_behind);
    context_.video.run_round(now, previous_duration);
    ++round_count_;
  }

  // Also handles the input.
  void wait_for_input(TimePoint deadline) {
    const TimePoint sleep_time = io::read_clock();
    std::this_thread::sleep_for(round_time_ + kMinRoundInterval - sleep_time);
    round_time_ = io::read_clock();
    sleep_duration_ += round_time_ - sleep_time;
    loop_.run_once(context_.video.has_waiting_video()
                       ? round_time_
                       : std::min({status_time_, sample_time_, deadline}));
  }

  Duration get_idle_duration() const { return sleep_duration_ + loop_.get_wait_duration(); }

  void measure_load(TimePoint now) {
    const webrtc::Counters& counters = context_.counters;
    load_meter_.add_sample(
        {.time = now,
         .cpu_time = io::read_thread_cpu_time(),
         .idle_time = get_idle_duration(),
         .worker_time = context_.handshakes.get_cpu_time(),
         .round_count = round_count_,
         .packet_count = counters.received_packet_count + counters.sent_packet_count,
         .video_packet_count = context_.video.get_served_count()});
    context_.video.update_layers(now, load_meter_.get_load());
    Admission::State state{.load = load_meter_.get_load(),
                           .limited_member_count = context_.video.count_limited_receivers(),
                           .peer_count = count_standby_peers(*context_.config)};
    for (const auto& [id, session] : sessions_) session.add_to_admission_state(now, state);
    context_.admission.set_state(state);
  }

  const cluster::GatewayNode& get_node() const { return context_.config->node; }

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
                std::bind_front(&HandshakeWorker::post_tls_step, &context_.handshakes),
            .max_websocket_count = 2 * options_.max_connection_count + 16 +
                                   SdkService::get_max_websocket_count(options_.max_tunnel_count)};
  }

  admin::AdminServerOptions make_admin_options() {
    const SocketAddress address = get_node().admin_address.get_listen_address();
    return {.host = address.get_host(),
            .port = address.port,
            .tokens = context_.config->keys.gateway,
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
    loop_.post([=, this, now = io::read_clock()] { start_session(id, websocket, now); });
    const auto post_task = [this, id](std::function<void(BrowserSession&)> task) {
      loop_.post([this, id, task = std::move(task)] {
        if (sessions_.contains(id)) task(sessions_.at(id));
      });
    };
    return {
        [=](std::string_view message) {
          post_task([text = std::string(message)](auto& session) { session.handle_message(text); });
        },
        [=] { post_task(&BrowserSession::close_session); },
        [socket = std::weak_ptr(websocket)] {
          const SignalingError error("invalid_message",
                                     fmt::format("a message exceeds the limit of {} bytes",
                                                 http::kMaxWebSocketMessageBytes));
          if (const auto peer = socket.lock())
            peer->send_text(http::serialize_json(describe_error(error, "", true)));
        }};
  }

  // Runs on the HTTP server's thread.
  void accept_leave(const std::shared_ptr<http::WebSocket>& websocket, std::string message) {
    loop_.post([this, websocket, id = ++last_session_id_, text = std::move(message)] {
      BrowserSession& session =
          sessions_.try_emplace(id, context_, websocket, io::read_clock()).first->second;
      session.handle_message(text);
      session.close_session();
    });
  }

  void start_session(uint64_t id, const std::shared_ptr<http::WebSocket>& websocket,
                     TimePoint open_time) {
    BrowserSession& session =
        sessions_.try_emplace(id, context_, websocket, open_time).first->second;
    if (drain_pacer_) session.send_drain_notice();
  }

  // Returns the next deadline.
  TimePoint run_sessions() {
    TimePoint deadline = kNever;
    const TimePoint now = io::read_clock();
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      BrowserSession& session = entry->second;
      if (now >= session.get_next_deadline()) session.handle_timeout(io::read_clock());
      deadline = std::min(deadline, session.get_next_deadline());
      entry = session.is_finished() ? sessions_.erase(entry) : std::next(entry);
    }
    return deadline;
  }

  size_t count_sessions(bool (BrowserSession::*predicate)() const) const {
    return std::ranges::count_if(sessions_,
                                 [&](const auto& entry) { return (entry.second.*predicate)(); });
  }

  void update_status() {
    status_time_ = io::read_clock() + kStatusInterval;
    const std::lock_guard lock(status_mutex_);
    status_ = {context_.config,
               status_.is_draining,
               count_sessions(&BrowserSession::is_member),
               count_sessions(&BrowserSession::is_standby),
               context_.resumption_count,
               context_.ice.read_overflow_count(),
               context_.counters,
               context_.error_counts,
               load_meter_.get_load(),
               context_.admission.find_overload(),
               !context_.admission.check_request(RequestClass::kJoin, 0),
               io::read_clock()};
  }

  // Netlink requests wait while the kernel reconfigures any interface, so another thread sends
  // them.
  void sample_telemetry() {
    const TimePoint now = io::read_clock();
    sample_time_ = kNever;
    std::vector<BrowserSample> browsers;
    std::vector<SocketAddress> addresses;
    for (auto& [id, session] : sessions_) {
      if (!session.is_member()) continue;
      addresses.push_back(browsers.emplace_back(session.take_sample(now)).address);
    }
    interface_loop_.post([this, now, browsers = std::move(browsers),
                          addresses = std::move(addresses),
                          batch_count = context_.ice.take_unconfirmed_batch_count(now)] {
      const node::InterfaceSample interfaces =
          interface_monitor_.take_sample(now, addresses, batch_count);
      loop_.post(
          [this, now, browsers, interfaces] { add_telemetry_round(now, browsers, interfaces); });
    });
  }

  void add_telemetry_round(TimePoint now, std::span<const BrowserSample> browsers,
                           const node::InterfaceSample& interfaces) {
    sample_time_ = now + telemetry::kSampleInterval;
    context_.ice.set_transmit_confirmation(interfaces.confirmed_batch_size);
    context_.ice.set_queue_drop_reporting(interfaces.reported_batch_size);
    const webrtc::Counters& counters = context_.counters;
    telemetry_.add_round(
        now,
        {.packet_count = counters.received_packet_count + counters.sent_packet_count,
         .overflow_count = context_.ice.read_overflow_count(),
         .send_failure_count = context_.ice.get_send_overflow_count(),
         .interface_receive_drop_count = interfaces.receive_drop_count,
         .interface_send_drop_count = interfaces.send_drop_count,
         .max_delay = std::max(context_.ice.take_max_read_delay(),
                               std::exchange(context_.max_read_delay, {})),
         .limits_video = context_.video.is_shedding()},
        browsers);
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
      const Duration timeout = context_.config->topology->get_config().relay.drain_timeout;
      stop_time_ = io::read_clock() + timeout;
      if (!sessions_.empty()) earliest_stop_time_ = io::read_clock() + kMinDrainDuration;
      drain_pacer_.emplace(sessions_.size(), timeout);
      send_drain_notices(io::read_clock());
    });
  }

  // Members go first, because a standby protects its browser until the last moment.
  void send_drain_notices(TimePoint now) {
    if (!drain_pacer_) return;
    for (const bool is_standby : {false, true}) {
      for (auto& [id, session] : sessions_) {
        if (!session.needs_drain_notice() || session.is_standby() != is_standby) continue;
        if (!drain_pacer_->try_take_notice(now)) return;
        session.send_drain_notice();
      }
    }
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
      cluster::check_reload(context_.config->topology->get_config(),
                            config->topology->get_config());
      cluster::check_start_settings(context_.config->topology->get_config(),
                                    config->topology->get_config(), get_node().name);
      check_url(config->node);
      public_server_.reload_certificate();
      admin_server_.set_tokens(config->keys.gateway);
      sdk_service_.set_config(config->topology->get_config());
      context_.config = std::move(config);
      for (auto& [id, session] : sessions_) session.apply_config();
      update_status();
    });
  }

  const GatewayOptions options_;
  io::SignalReader signals_{SIGHUP, SIGINT, SIGTERM};
  io::EventLoop loop_;
  SessionContext context_;
  std::map<uint64_t, BrowserSession> sessions_;
  // kNever until a drain starts.
  TimePoint stop_time_ = kNever;
  TimePoint earliest_stop_time_;
  std::optional<DrainPacer> drain_pacer_;
  LoadMeter load_meter_;
  GatewayTelemetry telemetry_;
  // Only `interface_thread_` uses it.
  node::InterfaceMonitor interface_monitor_;
  io::EventLoop interface_loop_;
  std::jthread interface_thread_{[this](const std::stop_token& stop) {
    const std::stop_callback wake_loop(stop, [this] { interface_loop_.post([] {}); });
    while (!stop.stop_requested()) interface_loop_.run_once(kNever);
  }};
  TimePoint round_time_;
  uint64_t round_count_ = 0;
  Duration sleep_duration_{};
  // The start of the latest round, on a clock that stops while the thread is idle.
  TimePoint busy_time_;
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
