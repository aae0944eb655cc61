#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/message.h"

namespace listcast::http {

// By default, a larger message from the peer closes the connection with status 1009.
inline constexpr size_t kMaxWebSocketMessageBytes = 128 * 1024;
// A peer that leaves more than this unread is disconnected.
inline constexpr size_t kMaxWebSocketQueueBytes = 1024 * 1024;

// One end of a WebSocket connection. Thread-safe. It may outlive its connection and its server or
// client, and then does nothing.
class WebSocket {
 public:
  virtual ~WebSocket() = default;

  // Queues a text message, which must be valid UTF-8.
  virtual void send_text(std::string message) = 0;
  virtual void send_binary(std::string message) = 0;
  // Queues a ping. Its pong shows that the peer has read all earlier messages, and arrives as an
  // empty message. Returns false if this WebSocket has no pings.
  virtual bool request_receipt() { return false; }
  // The bytes that the kernel has not accepted yet.
  virtual size_t get_queued_size() const = 0;
  // The shortest of the TCP connection until the peer's first message. 0 if it is unknown.
  virtual std::chrono::microseconds get_initial_round_trip_time() const { return {}; }
  // Closes the connection after the queued messages.
  virtual void close() = 0;
  // Makes `close` end the TCP connection without a close frame, for a peer that would ignore one.
  virtual void omit_close_frame() {}
  // Sets the UTF-8 text of the close frame, of which the first 123 bytes are sent.
  virtual void set_close_reason(const std::string& /*reason*/) {}
  // The text of the peer's close frame. Absent unless the connection has ended with one.
  virtual std::optional<std::string> get_peer_close_reason() const { return std::nullopt; }
  // The peer has presented a credential, so a server never closes this connection to admit another.
  virtual void mark_authorized() {}
};

// All run on the server's event loop, so they must not block.
struct WebSocketCallbacks {
  // Gets text and binary messages. An exception closes the connection with status 1011.
  std::function<void(std::string_view message)> handle_message;
  // Runs once, whichever end closed the connection. It must not throw.
  std::function<void()> handle_close;
  // Runs before a message above `max_message_size` closes the connection, and may send.
  std::function<void()> handle_oversized_message;
  size_t max_message_size = kMaxWebSocketMessageBytes;
};

// Runs on the server's event loop after the opening handshake. An exception closes the connection
// with status 1011.
using WebSocketHandler =
    std::function<WebSocketCallbacks(const HttpRequest&, const std::shared_ptr<WebSocket>&)>;

}  // namespace listcast::http
