#include "gateway/livekit/livekit_api.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/admin_server.h"
#include "auth/token.h"
#include "backend/twirp_forwarding.h"
#include "client/client_core.h"
#include "crypto/keys.h"
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/resumption_record.h"
#include "http/client.h"
#include "io/clock.h"

namespace listcast::gateway {
namespace {

// The directory decides on a token that has expired more recently.
constexpr Duration kClockTolerance = 2min;
// The first with a ReconnectResponse, of early 2023.
constexpr int kMinProtocolVersion = 8;
// A request with it is served where it arrives.
constexpr const char* kForwardedParameter = "listcast_forwarded";
// A request with it comes from a gateway that supports PendingWebSocket::delegate_receipts.
constexpr const char* kReceiptsParameter = "listcast_receipts";
// An SDK validates its request right after a refusal.
constexpr Duration kRefusalLifetime = 5s;
constexpr size_t kMaxRefusalCount = 256;

struct ConnectRequest {
  livekit::AccessToken token;
  std::string call_name;
  lk::JoinRequest join;
  bool has_two_connections = false;
  std::optional<TurnAccess> turn;
};

// A ReconnectResponse replaces the client's servers, and precedes the check of its membership. So
// these credentials have the user and the expiry of those that came with `record`.
std::optional<TurnAccess> repeat_turn_access(const GatewayConfig& config,
                                             const ResumptionRecord& record) {
  return issue_turn_access(config, client::read_resumption_call_id(record.state),
                           record.incarnation.member_id, record.expiry - kRecordLifetime);
}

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
    const WallTime now = io::read_wall_clock();
    if (const auto record = open_record(config.keys.gateway, now, result.token.record)) {
      // Android's SDK repeats one token for all attempts, and each needs a higher epoch.
      // A rebuild can follow a failed resumption within the same second.
      const int64_t age_s = (now + kRecordLifetime - record->expiry) / 1s;
      result.token.state.set_use_count(std::max<int64_t>(
          result.token.state.use_count(), 2 * age_s + (result.join.reconnect() ? 0 : 1)));
      result.turn = repeat_turn_access(config, *record);
    } else if (!result.token.record.empty()) {
      result.token = livekit::remove_record(result.token);
    }
    const auth::TokenResult token = auth::parse_token(result.token.jwt);
    if (!token.claims) throw http::HttpError(401, token.error);
    if (result.token.record.empty() && token.claims->expiry + kClockTolerance < now)
      throw http::HttpError(401, "the token has expired");
    result.call_name = token.claims->call;
  } catch (const std::invalid_argument& error) {
    throw http::HttpError(400, error.what());
  }
  return result;
}

Key hash_credential(const std::string& text) {
  return crypto::derive_key({}, "listcast refused token", as_bytes(text));
}

// These wait for a timeout if their WebSocket closes before the JoinResponse, or show no reason.
bool is_phone_sdk(const lk::ClientInfo& client) {
  return client.sdk() == lk::ClientInfo::SWIFT || client.sdk() == lk::ClientInfo::ANDROID ||
         client.sdk() == lk::ClientInfo::FLUTTER;
}

http::HttpResponse make_text_response(int status, std::string text) {
  return {.status = status,
          .body = std::move(text),
          .content_type = "text/plain; charset=utf-8",
          .allows_any_origin = true};
}

std::string format_forwarded_target(const http::HttpRequest& request) {
  http::ClientRequest forwarded{.path = "/rtc" + request.path_parameters.at(0),
                                .query = request.query};
  if (const std::string_view token = admin::get_bearer_token(request); !token.empty())
    forwarded.query["access_token"] = token;
  forwarded.query[kForwardedParameter] = "1";
  forwarded.query[kReceiptsParameter] = "1";
  return forwarded.format_target();
}

}  // namespace

void LiveKitApi::add_routes(http::Server& server) {
  server.add_route({.pattern = "/rtc(/v1|)/validate"},
                   std::bind_front(&LiveKitApi::validate_request, this));
  server.add_deferred_websocket_route({.pattern = "/rtc(/v1|)",
                                       .check_access =
                                           [this](const http::HttpRequest& request) {
                                             // A load balancer can repeat the request elsewhere
                                             // only before the upgrade.
                                             if (is_draining_)
                                               throw http::HttpError(
                                                   503, "the gateway is about to stop");
                                             read_connect_request(*get_config_(), request);
                                           }},
                                      std::bind_front(&LiveKitApi::handle_upgrade, this));
}

void LiveKitApi::handle_upgrade(const http::HttpRequest& request,
                                const http::UpgradeResponder& respond) {
  const std::shared_ptr<const GatewayConfig> config = get_config_();
  const auto connect = std::make_shared<ConnectRequest>(read_connect_request(*config, request));
  const bool is_forwarded = request.query.contains(kForwardedParameter);
  const lk::ClientInfo& client = connect->join.client_info();
  const RefusalContext context{hash_credential(connect->token.jwt), is_phone_sdk(client)};
  const auto websocket = std::make_shared<PendingWebSocket>(
      respond, std::bind_front(&LiveKitApi::map_refusal, this, context),
      LiveKitSignaling::kMaxMessageBytes);
  // It would notice a close frame only at its ping timeout.
  if (client.sdk() == lk::ClientInfo::ANDROID && !is_forwarded) websocket->omit_close_frame();
  if (request.query.contains(kReceiptsParameter)) websocket->delegate_receipts();
  const auto create_signaling = [connect, websocket, is_forwarded] {
    return std::make_unique<LiveKitSignaling>(
        websocket, std::move(connect->token), std::move(connect->join),
        connect->has_two_connections, connect->turn, is_forwarded);
  };
  const auto serve_locally = [=, this] {
    websocket->set_receiver(
        [&] { return dispatcher_.accept_websocket(connect->call_name, create_signaling); });
  };
  // The other gateway's timeout is shorter than a join can take.
  if (is_forwarded) websocket->request_upgrade();
  // A call that is here already may have found its own gateway full or failed.
  if (is_forwarded || dispatcher_.has_call(connect->call_name)) return serve_locally();
  forwarder_.route_request({config, connect->call_name, format_forwarded_target(request), websocket,
                            LiveKitSignaling::kMaxMessageBytes, serve_locally});
}

std::optional<http::HttpResponse> LiveKitApi::map_refusal(const RefusalContext& context,
                                                          const std::string& reason,
                                                          bool is_pending) {
  const std::string code = reason.substr(0, reason.find(':'));
  const int status = choose_refusal_status(code);
  if (!is_pending || (status != 401 && !context.needs_status)) return std::nullopt;
  add_refusal({context.token_hash, io::read_clock() + kRefusalLifetime, status, reason});
  return make_text_response(status, reason);
}

void LiveKitApi::add_refusal(Refusal refusal) {
  const std::lock_guard lock(mutex_);
  if (refusals_.size() == kMaxRefusalCount) refusals_.pop_front();
  refusals_.push_back(std::move(refusal));
}

std::optional<LiveKitApi::Refusal> LiveKitApi::find_refusal(const Key& hash) {
  const TimePoint now = io::read_clock();
  const std::lock_guard lock(mutex_);
  for (const Refusal& refusal : refusals_) {
    if (refusal.hash == hash && now < refusal.expiry) return refusal;
  }
  return std::nullopt;
}

// A page cannot read why its WebSocket was refused, so it repeats the request here.
http::HttpResponse LiveKitApi::validate_request(const http::HttpRequest& request) {
  try {
    const std::shared_ptr<const GatewayConfig> config = get_config_();
    const ConnectRequest connect = read_connect_request(*config, request);
    const livekit::AccessToken& token = connect.token;
    // Only a join finds that the call is full, or that a record no longer admits its token.
    if (const std::optional<Refusal> refusal = find_refusal(hash_credential(token.jwt));
        refusal && !connect.join.reconnect())
      throw http::HttpError(refusal->status, refusal->reason);
    if (token.record.empty()) check_token(*config, token.jwt);
    return make_text_response(200, "success");
  } catch (const http::HttpError& error) {
    return make_text_response(error.get_status(), error.what());
  }
}

void LiveKitApi::check_token(const GatewayConfig& config, const std::string& jwt) {
  const http::HttpResponse response = backend::forward_twirp_request(
      config.topology->get_config(), config.node.site, config.keys.gateway.front(),
      {backend::kCheckTokenMethod, jwt});
  if (response.status == 401)
    throw http::HttpError(401, nlohmann::json::parse(response.body).at("msg").get<std::string>());
}

}  // namespace listcast::gateway
