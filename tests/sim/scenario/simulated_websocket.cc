#include "tests/sim/scenario/simulated_websocket.h"

namespace listcast::sim {
namespace {

using browser::WebSocketEvent;
using enum WebSocketEvent::Kind;

class SimulatedWebSocket final : public browser::WebSocket {
 public:
  SimulatedWebSocket(WebSocketServer& server, std::function<void()> notify_browser)
      : server_(server), channel_(std::make_shared<WebSocketChannel>(std::move(notify_browser))) {
    server_.receive_event(channel_, {kOpen});
  }
  ~SimulatedWebSocket() override {
    channel_->close_channel();
    server_.receive_event(channel_, {kClose});
  }

  void send_text(std::string text) override {
    server_.receive_event(channel_, {kMessage, std::move(text)});
  }
  std::optional<WebSocketEvent> take_event() override { return channel_->take_browser_event(); }

 private:
  WebSocketServer& server_;
  std::shared_ptr<WebSocketChannel> channel_;
};

}  // namespace

void WebSocketChannel::send_to_browser(WebSocketEvent event) {
  if (is_closed_) return;
  is_closed_ = event.kind == kClose;
  browser_events_.push_back(std::move(event));
  notify_browser_();
}

std::optional<WebSocketEvent> WebSocketChannel::take_browser_event() {
  if (browser_events_.empty()) return {};
  WebSocketEvent event = std::move(browser_events_.front());
  browser_events_.pop_front();
  return event;
}

std::unique_ptr<browser::WebSocket> open_simulated_websocket(WebSocketServer& server,
                                                             std::function<void()> notify_browser) {
  return std::make_unique<SimulatedWebSocket>(server, std::move(notify_browser));
}

}  // namespace listcast::sim
