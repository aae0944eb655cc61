// The sockets of an emulated browser. The benchmark's are real, and the lab's cross emulated links.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/datagram_sink.h"
#include "base/random.h"

namespace listcast::browser {

struct WebSocketEvent {
  enum class Kind : uint8_t { kOpen, kMessage, kClose };

  Kind kind = Kind::kMessage;
  std::string text;
};

// Its destruction closes the connection, after the messages that were sent.
class WebSocket {
 public:
  virtual ~WebSocket() = default;
  // Requires that take_event has returned kOpen.
  virtual void send_text(std::string text) = 0;
  // A connection that fails to open has only the event kClose.
  virtual std::optional<WebSocketEvent> take_event() = 0;
};

// A UDP socket with a transport address of its own.
class UdpPort : public DatagramSink {
 public:
  // What the owner of the Network passes to Session::handle_datagram.
  virtual uint16_t get_number() const = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  // `gateway_url` looks like "http://host:port".
  virtual std::unique_ptr<WebSocket> open_websocket(const std::string& gateway_url) = 0;
  virtual std::unique_ptr<UdpPort> open_udp_port() = 0;
};

// What the sessions of one loaded page share.
struct Page {
  Network& network;
  Random& random;
  uint32_t id = 1 + random.draw_below(UINT32_MAX);
  uint32_t join_count = 0;
};

}  // namespace listcast::browser
