#include "gateway/whip/whip_api.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "admin/admin_server.h"
#include "auth/token.h"
#include "base/random.h"
#include "gateway/detached_websocket.h"
#include "gateway/whip/whip_signaling.h"

namespace listcast::gateway {
namespace {

constexpr const char* kPath = "/v1/whip";

// Only the server's event loop uses it.
class WhipSessions {
 public:
  explicit WhipSessions(SignalingDispatcher& dispatcher) : dispatcher_(dispatcher) {}

  void create_session(const http::HttpRequest& request, const http::Responder& respond) {
    const std::string token(admin::get_bearer_token(request));
    const auth::TokenResult parsed = auth::parse_token(token);
    if (!parsed.claims) throw http::HttpError(401, parsed.error);
    if (!parsed.claims->grants.can_publish)
      throw http::HttpError(403, "the token does not allow publishing");
    if (parsed.claims->grants.is_hidden)
      throw http::HttpError(403, "the token is that of a hidden member, whom nobody receives");
    if (!absl::StartsWithIgnoreCase(std::string(request.get_header_field("content-type")),
                                    "application/sdp"))
      throw http::HttpError(415, "expected the Content-Type application/sdp");
    remove_ended_sessions();
    // Knowing it authorizes the deletion, also after the token's expiry.
    const std::string id = fmt::format("{:016x}{:016x}", random_(), random_());
    const auto websocket = std::make_shared<DetachedWebSocket>();
    const auto create_signaling = [=, offer = request.body] {
      return std::make_unique<WhipSignaling>(websocket, token, offer,
                                             fmt::format("{}/{}", kPath, id), respond);
    };
    sessions_[id] = {websocket,
                     dispatcher_.accept_websocket(parsed.claims->call, create_signaling)};
  }

  http::HttpResponse delete_session(const http::HttpRequest& request) {
    const auto entry = sessions_.extract(request.path_parameters.at(0));
    if (!entry) throw http::HttpError(404, "this gateway has no such WHIP session");
    entry.mapped().callbacks.handle_close();
    return {};
  }

 private:
  struct Session {
    std::shared_ptr<DetachedWebSocket> websocket;
    http::WebSocketCallbacks callbacks;
  };

  void remove_ended_sessions() {
    std::erase_if(sessions_, [](const auto& entry) {
      const bool has_ended = entry.second.websocket->is_closed();
      if (has_ended) entry.second.callbacks.handle_close();
      return has_ended;
    });
  }

  SignalingDispatcher& dispatcher_;
  SystemRandom random_;
  std::map<std::string, Session> sessions_;  // By id
};

}  // namespace

void add_whip_routes(http::Server& server, SignalingDispatcher& dispatcher) {
  const auto sessions = std::make_shared<WhipSessions>(dispatcher);
  server.add_deferred_route({http::Method::kPost, kPath},
                            std::bind_front(&WhipSessions::create_session, sessions));
  server.add_route({http::Method::kDelete, fmt::format("{}/([0-9a-f]+)", kPath)},
                   std::bind_front(&WhipSessions::delete_session, sessions),
                   http::Execution::kEventLoop);
}

}  // namespace listcast::gateway
