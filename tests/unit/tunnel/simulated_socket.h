#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "http/websocket.h"

namespace listcast::tunnel {

// One direction of a TCP connection, behind a bottleneck with an unlimited queue.
class SimulatedSocket final : public http::WebSocket {
 public:
  SimulatedSocket(const TimePoint& now, Duration delay) : now_(now), delay_(delay) {}

  void send_text(std::string message) override { send_binary(std::move(message)); }
  void send_binary(std::string message) override {
    free_time_ = std::max(free_time_, now_) + from_seconds(8.0 * message.size() / bits_per_second);
    messages_.emplace_back(free_time_ + delay_, std::move(message));
  }
  size_t get_queued_size() const override { return 0; }
  void close() override { is_closed = true; }

  // Returns the next message that has arrived.
  std::optional<std::string> take_message() {
    if (messages_.empty() || messages_.front().first > now_) return std::nullopt;
    std::string message = std::move(messages_.front().second);
    messages_.pop_front();
    return message;
  }

  double bits_per_second = 100e6;
  bool is_closed = false;

 private:
  const TimePoint& now_;
  Duration delay_;
  TimePoint free_time_;
  std::deque<std::pair<TimePoint, std::string>> messages_;
};

}  // namespace listcast::tunnel
