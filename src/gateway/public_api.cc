#include "gateway/public_api.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/token.h"
#include "backend/twirp_forwarding.h"
#include "gateway/placement.h"
#include "io/clock.h"
#include "web/files.h"

namespace listcast::gateway {
namespace {

constexpr Duration kTokenLifetime = 12h;

bool is_local_authority(std::string_view authority) {
  const std::optional<SocketAddress> address = SocketAddress::parse(authority);
  return address ? address->is_loopback() : authority.starts_with("localhost:");
}

// Any web site can make a browser send a request to loopback, also under the site's own name.
void check_local_request(const http::HttpRequest& request) {
  constexpr std::string_view kScheme = "http://";
  const std::string_view origin = request.get_header_field("origin");
  const bool is_local_origin =
      origin.empty() ||
      (origin.starts_with(kScheme) && is_local_authority(origin.substr(kScheme.size())));
  if (!is_local_origin || !is_local_authority(request.get_header_field("host"))) {
    throw http::HttpError(403, "tokens are issued only if Host and Origin name loopback");
  }
}

http::HttpResponse issue_token(const GatewayConfig& config, const http::HttpRequest& request) {
  const auto body = nlohmann::json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  const auto read_name = [&](const char* key) {
    const auto field = body.find(key);
    std::string name = field != body.end() && field->is_string() ? field->get<std::string>() : "";
    if (auth::is_valid_name(name)) return name;
    throw http::HttpError(
        400, fmt::format(
                 "expected a JSON object whose \"{}\" has 1 to {} bytes without control characters",
                 key, auth::kMaxNameSize));
  };
  const WallTime now = io::read_wall_clock();
  const auth::TokenClaims claims{.call = read_name("call"),
                                 .identity = read_name("identity"),
                                 .expiry = now + kTokenLifetime,
                                 .issue_time = now};
  http::HttpResponse response =
      http::make_json_response({{"token", auth::create_token(config.keys.token.front(), claims)}});
  // For the page of a gateway that has failed. check_local_request has refused remote origins.
  response.allows_any_origin = true;
  return response;
}

http::HttpResponse serve_file(const http::HttpRequest& request) {
  const std::string& path = request.path_parameters.at(0);
  for (const web::File& file : web::get_files()) {
    if (file.path != (path == "/" ? "/index.html" : path)) continue;
    return {.body = std::string(file.content),
            .content_type = std::string(file.content_type),
            .allows_remote_websockets = true};
  }
  throw http::HttpError(404, fmt::format("there is no file {:?}", path));
}

}  // namespace

void add_public_routes(http::Server& server, const ConfigSource& get_config, bool issues_tokens) {
  server.add_route(
      {.pattern = "/v1/gateways"},
      [=](const http::HttpRequest&) {
        const std::shared_ptr<const GatewayConfig> config = get_config();
        // Pages that load together get different gateways of a large cluster.
        auto nodes = list_gateways(*config, std::to_string(SystemRandom()()));
        std::ranges::sort(nodes, std::less());
        nlohmann::json gateways = describe_gateways(nodes);
        for (nlohmann::json& gateway : gateways) gateway.erase("machine");
        http::HttpResponse response =
            http::make_json_response({{"gateways", gateways}, {"issues_tokens", issues_tokens}});
        // Rooms probe a gateway with this request.
        response.allows_cross_origin_fetch = true;
        return response;
      },
      http::Execution::kEventLoop);
  if (issues_tokens) {
    server.add_route(
        {http::Method::kPost, "/v1/tokens", check_local_request},
        [=](const http::HttpRequest& request) { return issue_token(*get_config(), request); });
  }
  server.add_route({http::Method::kPost, backend::kTwirpPattern}, [=](const auto& request) {
    const std::shared_ptr<const GatewayConfig> config = get_config();
    return backend::forward_twirp_request(config->topology->get_config(), config->node.site,
                                          config->keys.gateway.front(),
                                          backend::TwirpRequest::from_http(request));
  });
  server.add_route({.pattern = "(/|/(?!v1/).+)"}, serve_file, http::Execution::kEventLoop);
}

}  // namespace listcast::gateway
