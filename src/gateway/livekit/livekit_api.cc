#include "gateway/livekit/livekit_api.h"

#include <fmt/format.h>

#include "admin/admin_server.h"
#include "auth/token.h"
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/resumption_record.h"
#include "io/clock.h"

namespace listcast::gateway {
namespace {

// The directory decides on a token that has expired more recently.
constexpr Duration kClockTolerance = 2min;
// The first with a ReconnectResponse, of early 2023.
constexpr int kMinProtocolVersion = 8;

struct ConnectRequest {
  livekit::AccessToken token;
  std::string call_name;
  lk::JoinRequest join;
  bool has_two_connections = false;
};

// Throws HttpError. SDKs show the message only with status 401 or 403, and do not try again then.
ConnectRequest read_connect_request(const GatewayConfig& config, const http::HttpRequest& request) {
  const std::string bearer_token(admin::get_bearer_token(request));
  if (bearer_token.empty() && !request.query.contains("access_token"))
    throw http::HttpError(401, "the request has no access_token");
  ConnectRequest result{.has_two_connections = !request.query.contains("join_request")};
  try {
    result.token = livekit::parse_access_token(
        bearer_token.empty() ? request.query.at("access_token") : bearer_token);
    result.join = result.has_two_connections
                      ? livekit::parse_join_query({request.query.begin(), request.query.end()})
                      : livekit::parse_join_request(request.query.at("join_request"));
    if (const int protocol = result.join.client_info().protocol();
        result.has_two_connections && protocol < kMinProtocolVersion) {
      throw http::HttpError(403, fmt::format("protocol is {}, and this server needs at least {}; "
                                             "update the SDK",
                                             protocol, kMinProtocolVersion));
    }
    // After a long outage, the backend's token may still admit the client.
    if (!result.token.record.empty() &&
        !open_record(config.keys.gateway, io::read_wall_clock(), result.token.record)) {
      result.token = livekit::remove_record(result.token);
    }
    const auth::TokenResult token = auth::parse_token(result.token.jwt);
    if (!token.claims) throw http::HttpError(401, token.error);
    if (result.token.record.empty() &&
        token.claims->expiry + kClockTolerance < io::read_wall_clock())
      throw http::HttpError(401, "the token has expired");
    result.call_name = token.claims->call;
  } catch (const std::invalid_argument& error) {
    throw http::HttpError(400, error.what());
  }
  return result;
}

// A page cannot read why its WebSocket was refused, so it repeats the request here.
http::HttpResponse validate_request(const GatewayConfig& config, const http::HttpRequest& request) {
  http::HttpResponse response{
      .body = "success", .content_type = "text/plain; charset=utf-8", .allows_any_origin = true};
  try {
    read_connect_request(config, request);
  } catch (const http::HttpError& error) {
    response.status = error.get_status();
    response.body = error.what();
  }
  return response;
}

// A ReconnectResponse replaces the client's servers, and precedes the resumption.
std::optional<TurnAccess> renew_turn_access(const GatewayConfig& config,
                                            const ConnectRequest& request) {
  const std::string& record = request.token.record;
  if (record.empty() || !request.join.reconnect()) return std::nullopt;
  return issue_turn_access(config, std::to_string(std::hash<std::string>()(record)),
                           io::read_wall_clock());
}

}  // namespace

void add_livekit_routes(http::Server& server, SignalingDispatcher& dispatcher,
                        const ConfigSource& get_config, const std::atomic<bool>& is_draining) {
  // A load balancer can repeat the request elsewhere only before the upgrade.
  const auto check_access = [get_config, &is_draining](const http::HttpRequest& request) {
    if (is_draining) throw http::HttpError(503, "the gateway is about to stop");
    read_connect_request(*get_config(), request);
  };
  server.add_route(
      {.pattern = "/rtc(/v1|)/validate"},
      [get_config](const http::HttpRequest& request) {
        return validate_request(*get_config(), request);
      },
      http::Execution::kEventLoop);
  server.add_websocket_route(
      {.pattern = "/rtc(/v1|)", .check_access = check_access},
      [get_config, &dispatcher](const http::HttpRequest& request, const auto& websocket) {
        const auto connect =
            std::make_shared<ConnectRequest>(read_connect_request(*get_config(), request));
        const std::optional<TurnAccess> turn = renew_turn_access(*get_config(), *connect);
        http::WebSocketCallbacks callbacks =
            dispatcher.accept_websocket(connect->call_name, [connect, websocket, turn] {
              return std::make_unique<LiveKitSignaling>(websocket, std::move(connect->token),
                                                        std::move(connect->join),
                                                        connect->has_two_connections, turn);
            });
        callbacks.max_message_size = LiveKitSignaling::kMaxMessageBytes;
        return callbacks;
      });
}

}  // namespace listcast::gateway
