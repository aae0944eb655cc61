#pragma once

#include <set>

#include "gateway/gateway_config.h"
#include "gateway/livekit/pending_websocket.h"
#include "http/async_client.h"

namespace listcast::gateway {

// LiveKit's SDKs follow no redirect. This passes their signaling on to the gateway that their call
// prefers, whose candidates then attract the media (journal/livekit.md). Thread-safe.
class SignalingForwarder {
 public:
  struct Request {
    std::shared_ptr<const GatewayConfig> config;
    std::string call_name;
    // The path and the query for another gateway.
    std::string target;
    std::shared_ptr<PendingWebSocket> client;
    size_t max_message_size = 0;
    // Runs if this gateway is the best that is available.
    std::function<void()> serve_locally;
  };

  // `has_tls` is whether this gateway, and so each of its site, serves TLS itself.
  explicit SignalingForwarder(bool has_tls) : has_tls_(has_tls) {}

  void route_request(Request request);
  // Closes up to `count` forwarded WebSockets, whose clients then resume through another gateway.
  void close_sessions(size_t count);
  size_t count_sessions() const;
  // No request is served after this has returned.
  void stop() { client_.stop(); }

 private:
  // Tries the gateways from `rank` on.
  void route_from_rank(const std::shared_ptr<const Request>& request, size_t rank);
  http::WebSocketCallbacks handle_open(const std::shared_ptr<const Request>& request, size_t rank,
                                       const std::string& name,
                                       const std::shared_ptr<http::WebSocket>& upstream);
  http::Url get_url(const cluster::GatewayNode& node, const std::string& target) const;
  bool is_avoided(const std::string& name) const;
  void avoid_gateway(const std::string& name, const std::string& cause);

  const bool has_tls_;
  mutable std::mutex mutex_;
  // Until when no request goes to a gateway, by its name.
  std::map<std::string, TimePoint> avoidance_deadlines_;
  std::set<std::shared_ptr<PendingWebSocket>> sessions_;
  http::AsyncClient client_{{}};
};

}  // namespace listcast::gateway
