#pragma once

#include <atomic>

#include "http/websocket.h"

namespace listcast::gateway {

// Stands in for the WebSocket of a session that an HTTP request has opened.
class DetachedWebSocket final : public http::WebSocket {
 public:
  void send_text(std::string /*message*/) override {}
  void send_binary(std::string /*message*/) override {}
  size_t get_queued_size() const override { return 0; }
  void close() override { is_closed_ = true; }
  bool is_closed() const { return is_closed_; }

 private:
  std::atomic<bool> is_closed_ = false;
};

}  // namespace listcast::gateway
