// A GatewayCore on a MemoryNetwork, with in-memory WebSockets and without a handshake worker.
#pragma once

#include <deque>

#include "gateway/gateway_core.h"
#include "gateway/json_signaling.h"
#include "tests/support/memory_network.h"

namespace listcast::testing {

// Both directions of one WebSocket, without delay.
struct MemoryWebSocket final : http::WebSocket {
  void send_text(std::string message) override { to_browser.push_back(std::move(message)); }
  void send_binary(std::string message) override { send_text(std::move(message)); }
  size_t get_queued_size() const override { return 0; }
  void close() override { is_closed = true; }
  std::optional<std::string> get_peer_close_reason() const override { return peer_close_reason; }

  std::deque<std::string> to_browser;
  std::deque<std::string> to_gateway;
  bool is_closed = false;
  std::optional<std::string> peer_close_reason;
};

class MemoryGateway final : private gateway::Host {
 public:
  // `get_wall_time` follows the network's clock.
  MemoryGateway(MemoryNetwork& network, const gateway::CoreOptions& options, Random& random,
                std::function<WallTime()> get_wall_time)
      : network_(network),
        get_wall_time_(std::move(get_wall_time)),
        media_port_(network.bind(options.config->node.media_address.advertised)),
        core_(options, *this, random) {
    media_port_.handle_datagram = [this](const SocketAddress& source, MutableBytes datagram) {
      core_.handle_browser_datagram(network_.now, {source}, datagram);
    };
    media_port_.handle_timeout = [this] { run_round(); };
    media_port_.get_next_deadline = [this] {
      return has_input() ? network_.now : core_.get_next_deadline();
    };
  }
  ~MemoryGateway() override { media_port_.is_stopped = true; }

  gateway::GatewayCore& get_core() { return core_; }
  size_t count_cluster_ports() const { return port_count_; }

  std::shared_ptr<MemoryWebSocket> open_websocket() {
    auto websocket = std::make_shared<MemoryWebSocket>();
    open_session(websocket, std::make_unique<gateway::JsonSignaling>(websocket));
    return websocket;
  }

  // `signaling` uses `websocket`.
  void open_session(const std::shared_ptr<MemoryWebSocket>& websocket,
                    std::unique_ptr<gateway::SignalingSession> signaling) {
    websocket->is_closed = is_killed_;
    websockets_[++last_session_id_] = websocket;
    core_.open_session(network_.now, last_session_id_, std::move(signaling));
  }

  // Like the end of its process.
  void kill() {
    is_killed_ = media_port_.is_stopped = true;
    for (const auto& [id, websocket] : websockets_) websocket->close();
  }

 private:
  class Port final : public gateway::ClusterPort {
   public:
    Port(MemoryGateway& gateway, const Handler& handler)
        : gateway_(gateway),
          port_(
              gateway.network_.bind(gateway.media_port_.address.with_port(++gateway.last_port_))) {
      ++gateway.port_count_;
      port_.handle_datagram = [&gateway, handler](const SocketAddress& source, MutableBytes bytes) {
        const std::array batches{ReceivedBatch{source, bytes, bytes.size()}};
        if (!gateway.is_killed_) handler(gateway.network_.now, batches);
      };
    }
    ~Port() override {
      port_.is_stopped = true;
      --gateway_.port_count_;
    }

    void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                             size_t datagram_size) override {
      port_.send_datagram_batch(destination, batch, datagram_size);
    }
    uint16_t get_local_port() const override { return port_.address.port; }

   private:
    MemoryGateway& gateway_;
    MemoryNetwork::Port& port_;
  };

  // Runs each job at once, and its result before the next round.
  class InlineJobQueue final : public gateway::JobQueue {
   public:
    explicit InlineJobQueue(std::deque<Task>& tasks) : tasks_(tasks) {}

    void post_job(Job job) override {
      ++*pending_count_;
      tasks_.emplace_back([task = job(), count = std::weak_ptr(pending_count_)](TimePoint now) {
        if (count.expired()) return;
        --*count.lock();
        task(now);
      });
    }
    void set_request_class(gateway::RequestClass /*request_class*/) override {}
    size_t get_pending_count() const override { return *pending_count_; }

   private:
    std::deque<Task>& tasks_;
    const std::shared_ptr<size_t> pending_count_ = std::make_shared<size_t>();
  };

  WallTime get_wall_time() const override { return get_wall_time_(); }
  std::unique_ptr<gateway::ClusterPort> open_cluster_port(
      bool /*is_dual_stack*/, gateway::ClusterPort::Handler handler) override {
    return std::make_unique<Port>(*this, handler);
  }
  DatagramSink& get_browser_sink(bool /*is_tcp*/) override { return media_port_; }
  std::unique_ptr<gateway::JobQueue> create_job_queue() override {
    return std::make_unique<InlineJobQueue>(tasks_);
  }

  bool has_input() const {
    return !tasks_.empty() || std::ranges::any_of(websockets_, [](const auto& entry) {
      return entry.second->is_closed || !entry.second->to_gateway.empty();
    });
  }

  void run_round() {
    for (const auto& task : std::exchange(tasks_, {})) task(network_.now);
    std::erase_if(websockets_, [&](const auto& entry) {
      const auto& [id, websocket] = entry;
      for (const std::string& message : std::exchange(websocket->to_gateway, {}))
        core_.handle_message(network_.now, id, message);
      if (websocket->is_closed) core_.handle_close(network_.now, id);
      return websocket->is_closed;
    });
    core_.handle_timeout(network_.now);
  }

  MemoryNetwork& network_;
  const std::function<WallTime()> get_wall_time_;
  MemoryNetwork::Port& media_port_;
  uint16_t last_port_ = 40'000;
  size_t port_count_ = 0;
  bool is_killed_ = false;
  std::deque<gateway::JobQueue::Task> tasks_;
  std::map<gateway::GatewayCore::SessionId, std::shared_ptr<MemoryWebSocket>> websockets_;
  gateway::GatewayCore::SessionId last_session_id_ = 0;
  gateway::GatewayCore core_;
};

}  // namespace listcast::testing
