#include "tests/sim/scenario/gateway_process.h"

#include "gateway/json_signaling.h"
#include "tests/sim/published_verdicts.h"

namespace listcast::sim {
namespace {

using browser::WebSocketEvent;
using enum WebSocketEvent::Kind;

constexpr Duration kMinRoundInterval = 1ms;
constexpr Duration kDrainPollInterval = 50ms;
constexpr Duration kJobDuration = 500us;

}  // namespace

class GatewayProcess::Port final : public gateway::ClusterPort {
 public:
  Port(GatewayProcess& process, Handler handler)
      : process_(process), socket_(process, process.platform_.allocate_port()) {
    process_.port_handlers_[socket_.get_port()] = std::move(handler);
  }
  ~Port() override { process_.port_handlers_.erase(socket_.get_port()); }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    socket_.send_datagram_batch(destination, batch, datagram_size);
  }
  uint16_t get_local_port() const override { return socket_.get_port(); }

 private:
  GatewayProcess& process_;
  Socket socket_;
};

class GatewayProcess::JobQueue final : public gateway::JobQueue {
 public:
  explicit JobQueue(GatewayProcess& process) : process_(process) {}

  void post_job(Job job) override {
    ++*pending_count_;
    process_.post_input(kJobDuration, [&process = process_, job = std::move(job),
                                       count = std::weak_ptr(pending_count_)] {
      if (count.expired()) return;
      --*count.lock();
      job()(process.read_clock());
    });
  }
  void set_request_class(gateway::RequestClass /*request_class*/) override {}
  size_t get_pending_count() const override { return *pending_count_; }

 private:
  GatewayProcess& process_;
  const std::shared_ptr<size_t> pending_count_ = std::make_shared<size_t>();
};

class GatewayProcess::WebSocket final : public http::WebSocket {
 public:
  WebSocket(GatewayProcess& process, std::shared_ptr<WebSocketChannel> channel)
      : process_(process), channel_(std::move(channel)) {}

  void send_text(std::string message) override {
    channel_->send_to_browser({kMessage, std::move(message)});
  }
  void send_binary(std::string message) override { send_text(std::move(message)); }
  size_t get_queued_size() const override { return 0; }
  void close() override {
    channel_->send_to_browser({kClose});
    process_.receive_event(channel_, {kClose});
  }
  // A channel does not tell a close frame from an abort.
  std::optional<std::string> get_peer_close_reason() const override { return ""; }

 private:
  GatewayProcess& process_;
  std::shared_ptr<WebSocketChannel> channel_;
};

GatewayProcess::GatewayProcess(World& world, SimulatedPlatform& platform,
                               const std::shared_ptr<const gateway::GatewayConfig>& config,
                               size_t site)
    : Process(world, platform, config->node.name, site),
      platform_(platform),
      config_(config),
      media_socket_(*this, config->node.media_address.get_listen_address().port) {}

void GatewayProcess::create_core() {
  telemetry_.emplace();
  core_.emplace(gateway::CoreOptions{.config = config_, .clock_id = get_host() + 1},
                static_cast<Host&>(*this), get_world().get_random());
  sample_telemetry();
}

// The kernel closes the connections of a killed process.
void GatewayProcess::destroy_core() {
  for (const auto& [id, channel] : std::exchange(channels_, {})) channel->send_to_browser({kClose});
  core_.reset();
}

void GatewayProcess::start_drain(const std::function<void()>& handle_exit) {
  core_->start_drain(read_clock());
  update_timer();
  poll_drain(read_clock() + config_->topology->get_config().relay.drain_timeout, handle_exit);
}

void GatewayProcess::poll_drain(TimePoint deadline, const std::function<void()>& handle_exit) {
  post_input(kDrainPollInterval, [=, this] {
    core_->count_sessions() == 0 || read_clock() >= deadline ? handle_exit()
                                                             : poll_drain(deadline, handle_exit);
  });
}

void GatewayProcess::handle_timeout() {
  round_time_ = read_clock();
  core_->handle_timeout(round_time_);
}

TimePoint GatewayProcess::get_next_deadline() const {
  return std::max(core_->get_next_deadline(), round_time_ + kMinRoundInterval);
}

void GatewayProcess::receive_datagram(Datagram datagram) {
  if (!is_paused()) return Process::receive_datagram(std::move(datagram));
  post_input(0s, [this, arrival_time = read_clock(), datagram = std::move(datagram)]() mutable {
    read_datagram(datagram, read_clock() - arrival_time);
  });
}

void GatewayProcess::read_datagram(Datagram& datagram, Duration read_delay) {
  if (datagram.destination_port == media_socket_.get_port()) {
    core_->handle_browser_datagram(read_clock(), {datagram.source}, datagram.bytes, read_delay);
    return;
  }
  const auto entry = port_handlers_.find(datagram.destination_port);
  if (entry == port_handlers_.end()) return;
  const ReceivedBatch batch{.source = datagram.source,
                            .bytes = datagram.bytes,
                            .datagram_size = datagram.bytes.size(),
                            .read_delay = read_delay};
  // The handler may destroy its port.
  const gateway::ClusterPort::Handler handler = entry->second;
  handler(read_clock(), {&batch, 1});
}

void GatewayProcess::receive_event(const std::shared_ptr<WebSocketChannel>& channel,
                                   WebSocketEvent event) {
  if (!is_running() && !is_paused()) return channel->send_to_browser({kClose});
  if (event.kind == kOpen) channels_[channel->session_id = ++last_session_id_] = channel;
  post_input(0s, [this, channel, event = std::move(event)] {
    const gateway::GatewayCore::SessionId id = channel->session_id;
    if (!channels_.contains(id)) return;
    if (event.kind == kMessage) return core_->handle_message(read_clock(), id, event.text);
    if (event.kind == kClose) {
      channels_.erase(id);
      return core_->handle_close(read_clock(), id);
    }
    channel->send_to_browser({kOpen});
    core_->open_session(
        read_clock(), id,
        std::make_unique<gateway::JsonSignaling>(std::make_shared<WebSocket>(*this, channel)));
  });
}

std::unique_ptr<gateway::ClusterPort> GatewayProcess::open_cluster_port(
    bool /*is_dual_stack*/, gateway::ClusterPort::Handler handler) {
  return std::make_unique<Port>(*this, std::move(handler));
}

std::unique_ptr<gateway::JobQueue> GatewayProcess::create_job_queue() {
  return std::make_unique<JobQueue>(*this);
}

void GatewayProcess::sample_telemetry() {
  const gateway::CoreSample sample = core_->take_sample(read_clock());
  const webrtc::Counters counters = core_->get_status().counters;
  telemetry_->add_round(
      read_clock(),
      {.packet_count = counters.received_packet_count + counters.sent_packet_count,
       .max_delay = sample.max_delay,
       .limits_video = sample.limits_video,
       .connectivity = sample.connectivity},
      sample.browsers, sample.relay_sessions);
  post_input(telemetry::kSampleInterval, [this] { sample_telemetry(); });
}

std::vector<telemetry::PublishedVerdict> GatewayProcess::list_verdicts() const {
  return publish_verdicts({*config_->topology, read_clock(), read_wall_clock(), get_name()},
                          telemetry_->list_verdicts(read_clock()));
}

}  // namespace listcast::sim
