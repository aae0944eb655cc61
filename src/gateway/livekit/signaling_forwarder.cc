#include "gateway/livekit/signaling_forwarder.h"

#include <spdlog/spdlog.h>

#include "gateway/placement.h"
#include "io/clock.h"

namespace listcast::gateway {
namespace {

// Of the opening handshake, and of a silence. Its clients then resume sooner than their own ping
// timeout would make them.
constexpr std::chrono::milliseconds kTimeout = 1s;
// Longer than a client's first retries.
constexpr Duration kAvoidanceDuration = 5s;
// The ranks that a request tries before this gateway serves it.
constexpr size_t kMaxRankCount = 3;

// `reason` is absent if the connection has failed.
bool is_unavailable(const std::optional<std::string>& reason) {
  return !reason || reason->starts_with("gateway_full") || reason->starts_with("draining") ||
         reason->starts_with("isolated");
}

}  // namespace

void SignalingForwarder::route_request(Request request) {
  route_from_rank(std::make_shared<const Request>(std::move(request)), 0);
}

void SignalingForwarder::route_from_rank(const std::shared_ptr<const Request>& request,
                                         size_t rank) {
  const GatewayConfig& config = *request->config;
  const auto gateways = rank_own_site(config, request->call_name);
  for (; rank < std::min(gateways.size(), kMaxRankCount); ++rank) {
    const std::string& name = gateways[rank]->name;
    if (name == config.node.name) break;
    if (is_avoided(name)) continue;
    return client_.open_websocket(
        get_url(*gateways[rank], request->target), kTimeout,
        [=, this](const http::HttpRequest& /*request*/, const auto& upstream) {
          return handle_open(request, rank, name, upstream);
        },
        [=, this](const std::string& error) {
          avoid_gateway(name, error);
          route_from_rank(request, rank + 1);
        });
  }
  request->serve_locally();
}

http::WebSocketCallbacks SignalingForwarder::handle_open(
    const std::shared_ptr<const Request>& request, size_t rank, const std::string& name,
    const std::shared_ptr<http::WebSocket>& upstream) {
  struct State {
    std::shared_ptr<PendingWebSocket> client;
    // Null from the first message on, because it holds the whole join.
    std::shared_ptr<const Request> request;
    size_t message_count = 0;
  };
  const auto state = std::make_shared<State>(State{request->client, request});
  state->client->set_receiver([&] {
    return http::WebSocketCallbacks{
        [upstream](std::string_view message) { upstream->send_binary(std::string(message)); },
        [upstream] { upstream->close(); }};
  });
  {
    const std::lock_guard lock(mutex_);
    sessions_.insert(state->client);
  }
  const auto handle_message = [state](std::string_view message) {
    if (message.empty()) {
      state->client->request_receipt();
      return;
    }
    state->request.reset();
    // Only a member, or the holder of a record, gets more than a refusal.
    if (++state->message_count == 2) state->client->mark_authorized();
    state->client->send_binary(std::string(message));
  };
  const auto handle_close = [=, this] {
    {
      const std::lock_guard lock(mutex_);
      sessions_.erase(state->client);
    }
    const std::optional<std::string> reason = upstream->get_peer_close_reason();
    if (is_unavailable(reason)) {
      avoid_gateway(name, reason.value_or("the connection has failed"));
      if (state->request) return route_from_rank(state->request, rank + 1);
    }
    state->client->set_close_reason(reason.value_or(""));
    state->client->close();
  };
  return {handle_message, handle_close, nullptr, request->max_message_size};
}

// A gateway's URL can be that of the load balancer.
http::Url SignalingForwarder::get_url(const cluster::GatewayNode& node,
                                      const std::string& target) const {
  const SocketAddress& address = node.http_address.advertised;
  const http::Url public_url = http::Url::parse(node.get_url());
  return {.is_https = has_tls_,
          .host = address.get_host(),
          .port = address.port,
          .authority = public_url.authority,
          .path = target,
          .server_name = public_url.host};
}

bool SignalingForwarder::is_avoided(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = avoidance_deadlines_.find(name);
  return entry != avoidance_deadlines_.end() && io::read_clock() < entry->second;
}

void SignalingForwarder::avoid_gateway(const std::string& name, const std::string& cause) {
  const TimePoint now = io::read_clock();
  const std::lock_guard lock(mutex_);
  std::erase_if(avoidance_deadlines_, [&](const auto& entry) { return entry.second <= now; });
  if (avoidance_deadlines_.try_emplace(name, now + kAvoidanceDuration).second)
    spdlog::warn("gateway {} takes no LiveKit clients from this one: {}", name, cause);
}

void SignalingForwarder::close_sessions(size_t count) {
  for (; count > 0; --count) {
    std::unique_lock lock(mutex_);
    if (sessions_.empty()) return;
    const auto entry = sessions_.extract(sessions_.begin());
    lock.unlock();
    entry.value()->close();
  }
}

size_t SignalingForwarder::count_sessions() const {
  const std::lock_guard lock(mutex_);
  return sessions_.size();
}

}  // namespace listcast::gateway
