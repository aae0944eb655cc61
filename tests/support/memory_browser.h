// An emulated browser on a MemoryNetwork. It joins through MemoryGateways, keeps a standby, fails
// over, and publishes numbered audio and video. OpenSSL repeats a lost DTLS flight only in real
// time.
#pragma once

#include "lab/browser/session.h"
#include "tests/support/memory_gateway.h"

namespace listcast::testing {

class MemoryBrowser final : private browser::Network, private browser::SessionListener {
 public:
  using GatewayFinder = std::function<MemoryGateway&(const std::string& url)>;

  static constexpr Duration kFrameInterval = 20ms;

  MemoryBrowser(MemoryNetwork& network, uint32_t host, Random& random, GatewayFinder find_gateway,
                browser::SessionOptions options)
      : network_(network),
        timer_port_(network.bind(SocketAddress::from_ipv4(host, 1))),
        find_gateway_(std::move(find_gateway)),
        page_{*this, random},
        session(network.now, page_, std::move(options), *this) {
    timer_port_.handle_timeout = [this] {
      if (network_.now >= frame_time_) send_frames();
      session.handle_timeout(network_.now);
    };
    timer_port_.get_next_deadline = [this] {
      return session.has_ended() ? kNever : std::min(frame_time_, session.get_next_deadline());
    };
  }
  ~MemoryBrowser() override { timer_port_.is_stopped = true; }

  // Stops its timers, and with them its media, its WebSocket reads and its failovers.
  void stop_timers() { timer_port_.is_stopped = true; }
  // Ends its WebSockets without a close frame, as the kernel does for a killed process.
  void abort_websockets() {
    for (const std::weak_ptr<MemoryWebSocket>& entry : websockets_) {
      if (const auto websocket = entry.lock()) websocket->close();
    }
  }

  uint32_t member_id = 0;
  // Of the active connection.
  std::string gateway_url;
  std::string end_code;
  // The frames of each kind that it has sent.
  uint32_t frame_count = 0;
  // The numbers of the received frames, by the sender's member id and is_video.
  std::map<std::pair<uint32_t, bool>, std::vector<uint32_t>> received_frames;

 private:
  class WebSocketEnd final : public browser::WebSocket {
   public:
    explicit WebSocketEnd(std::shared_ptr<MemoryWebSocket> websocket)
        : websocket_(std::move(websocket)) {}
    ~WebSocketEnd() override {
      if (!websocket_->is_closed) websocket_->peer_close_reason = "";
      websocket_->close();
    }

    void send_text(std::string text) override { websocket_->to_gateway.push_back(std::move(text)); }
    std::optional<browser::WebSocketEvent> take_event() override {
      using enum browser::WebSocketEvent::Kind;
      std::deque<std::string>& messages = websocket_->to_browser;
      if (messages.empty() && websocket_->is_closed) return {{kClose}};
      if (!std::exchange(is_open_, true)) return {{kOpen}};
      if (messages.empty()) return std::nullopt;
      browser::WebSocketEvent event{kMessage, std::move(messages.front())};
      messages.pop_front();
      return event;
    }

   private:
    const std::shared_ptr<MemoryWebSocket> websocket_;
    bool is_open_ = false;
  };

  class Port final : public browser::UdpPort {
   public:
    explicit Port(MemoryNetwork::Port& port) : port_(port) {}
    ~Port() override { port_.is_stopped = true; }

    uint16_t get_number() const override { return port_.address.port; }
    void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                             size_t datagram_size) override {
      port_.send_datagram_batch(destination, batch, datagram_size);
    }

   private:
    MemoryNetwork::Port& port_;
  };

  std::unique_ptr<browser::WebSocket> open_websocket(const std::string& url) override {
    std::shared_ptr<MemoryWebSocket> websocket = find_gateway_(url).open_websocket();
    websockets_.push_back(websocket);
    return std::make_unique<WebSocketEnd>(std::move(websocket));
  }

  std::unique_ptr<browser::UdpPort> open_udp_port() override {
    MemoryNetwork::Port& port = network_.bind(timer_port_.address.with_port(++last_port_));
    port.handle_datagram = [this, number = last_port_](const SocketAddress& source,
                                                       MutableBytes datagram) {
      session.handle_datagram(network_.now, network_.now, number, source, datagram);
    };
    return std::make_unique<Port>(port);
  }

  void handle_packet(const browser::ReceivedPacket& packet) override {
    received_frames[{packet.sender_member_id, packet.is_video}].push_back(
        ByteReader(packet.data).read<uint32_t>());
  }
  void handle_keyframe_request() override { needs_keyframe_ = true; }
  void handle_joined(const browser::Membership& membership) override {
    member_id = membership.member_id;
  }
  void handle_gateway_change(const std::string& url) override { gateway_url = url; }
  void handle_end(const std::string& code) override { end_code = code; }

  void send_frames() {
    frame_time_ = network_.now + kFrameInterval;
    if (member_id == 0) return;
    Bytes data(600);
    ByteWriter(data).write(frame_count++);
    session.send_media(network_.now, {.data = ByteView(data).first(80)});
    session.send_media(
        network_.now,
        {.is_video = true, .is_keyframe = std::exchange(needs_keyframe_, false), .data = data});
  }

  MemoryNetwork& network_;
  MemoryNetwork::Port& timer_port_;
  const GatewayFinder find_gateway_;
  std::vector<std::weak_ptr<MemoryWebSocket>> websockets_;
  uint16_t last_port_ = 50'000;
  TimePoint frame_time_;
  bool needs_keyframe_ = true;
  browser::Page page_;

 public:
  browser::Session session;
};

}  // namespace listcast::testing
