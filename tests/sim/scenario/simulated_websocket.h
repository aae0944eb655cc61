// A WebSocket without delay or loss. The lab's browsers add their path's delay and faults.
#pragma once

#include <deque>
#include <functional>

#include "lab/browser/network.h"

namespace listcast::sim {

// The state that both ends of one connection share.
class WebSocketChannel {
 public:
  explicit WebSocketChannel(std::function<void()> notify_browser)
      : notify_browser_(std::move(notify_browser)) {}

  // Does nothing after a kClose in either direction.
  void send_to_browser(browser::WebSocketEvent event);
  std::optional<browser::WebSocketEvent> take_browser_event();
  void close_channel() { is_closed_ = true; }

  // The server chooses it.
  uint64_t session_id = 0;

 private:
  std::function<void()> notify_browser_;
  std::deque<browser::WebSocketEvent> browser_events_;
  bool is_closed_ = false;
};

class WebSocketServer {
 public:
  virtual ~WebSocketServer() = default;

  // The first event of each channel is kOpen, which the server answers with kOpen or kClose.
  virtual void receive_event(const std::shared_ptr<WebSocketChannel>& channel,
                             browser::WebSocketEvent event) = 0;
};

// `server` outlives the result.
std::unique_ptr<browser::WebSocket> open_simulated_websocket(WebSocketServer& server,
                                                             std::function<void()> notify_browser);

}  // namespace listcast::sim
