#include "gateway/whip/whip_api.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "admin/admin_server.h"
#include "auth/token.h"
#include "base/random.h"
#include "gateway/detached_websocket.h"
#include "gateway/whip/whip_signaling.h"
#include "http/url.h"

namespace listcast::gateway {
namespace {

constexpr const char* kPath = "/v1/whip";

// Only the server's event loop uses it.
class WhipSessions {
 public:
  WhipSessions(SignalingDispatcher& dispatcher, ConfigSource get_config)
      : dispatcher_(dispatcher), get_config_(std::move(get_config)) {}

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
    const auto resource = std::make_shared<WhipResource>();
    const auto create_signaling = [=, offer = request.body, location = format_location(id)] {
      return std::make_unique<WhipSignaling>(std::make_shared<DetachedWebSocket>(), token, offer,
                                             location, respond, resource);
    };
    sessions_[id] = {resource, dispatcher_.accept_websocket(parsed.claims->call, create_signaling)};
  }

  void delete_session(const http::HttpRequest& request, const http::Responder& respond) {
    const auto entry = sessions_.find(request.path_parameters.at(0));
    if (entry == sessions_.end() || entry->second.resource->has_responded())
      throw http::HttpError(404, "this gateway has no such WHIP session");
    entry->second.resource->add_deletion(respond);
    entry->second.close_websocket();
  }

 private:
  struct Session {
    void close_websocket() {
      if (const auto handle_close = std::exchange(callbacks.handle_close, nullptr)) handle_close();
    }

    std::shared_ptr<WhipResource> resource;
    http::WebSocketCallbacks callbacks;
  };

  // A proxy removes the path of the gateway's `url` from each request.
  std::string format_location(const std::string& id) const {
    const std::string url = get_config_()->node.get_url();
    return fmt::format("{}{}/{}", http::Url::parse(url).path.empty() ? "" : url, kPath, id);
  }

  void remove_ended_sessions() {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      const bool has_ended = !entry->second.resource->is_active();
      if (has_ended) entry->second.close_websocket();
      entry = has_ended ? sessions_.erase(entry) : std::next(entry);
    }
  }

  SignalingDispatcher& dispatcher_;
  const ConfigSource get_config_;
  SystemRandom random_;
  std::map<std::string, Session> sessions_;  // By id
};

}  // namespace

void add_whip_routes(http::Server& server, SignalingDispatcher& dispatcher,
                     ConfigSource get_config) {
  const auto sessions = std::make_shared<WhipSessions>(dispatcher, std::move(get_config));
  server.add_deferred_route({http::Method::kPost, kPath},
                            std::bind_front(&WhipSessions::create_session, sessions));
  server.add_deferred_route({http::Method::kDelete, fmt::format("{}/([0-9a-f]+)", kPath)},
                            std::bind_front(&WhipSessions::delete_session, sessions));
}

}  // namespace listcast::gateway
