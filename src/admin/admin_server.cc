#include "admin/admin_server.h"

#include <absl/strings/match.h>
#include <sodium.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/sealed_exchange.h"
#include "io/clock.h"

namespace listcast::admin {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr auto kTextContentType = "text/plain; version=0.0.4; charset=utf-8";

}  // namespace

HttpResponse report_health(const HttpRequest&) {
  return make_json_response({{"healthy", true}});
}

std::string_view get_bearer_token(const HttpRequest& request) {
  const std::string_view field = request.get_header_field("authorization");
  if (!absl::StartsWithIgnoreCase(std::string(field), std::string(kBearerPrefix))) return {};
  return field.substr(kBearerPrefix.size());
}

bool matches_secret(std::string_view presented, const std::string& secret) {
  return !secret.empty() && presented.size() == secret.size() &&
         sodium_memcmp(presented.data(), secret.data(), secret.size()) == 0;
}

AdminServer::AdminServer(AdminServerOptions options)
    : derive_token_(std::move(options.derive_token)),
      tokens_(std::move(options.tokens)),
      server_({.host = options.host, .port = options.port, .thread_count = options.thread_count}) {
  server_.add_route({.pattern = "/healthz"}, report_health, http::Execution::kEventLoop);
  add_public_route("/readyz", [check = std::move(options.check_readiness)](const HttpRequest&) {
    const std::optional<std::string> reason = check ? check() : std::nullopt;
    return reason ? make_json_response({{"ready", false}, {"error", *reason}}, 503)
                  : make_json_response({{"ready", true}});
  });
  add_public_route("/metrics", [collect = std::move(options.collect_metrics)](const HttpRequest&) {
    MetricsWriter writer;
    if (collect) collect(writer);
    return HttpResponse{.body = writer.serialize(), .content_type = kTextContentType};
  });
  add_route(Method::kPost, "/v1/reload", [this](const HttpRequest&) {
    reloader_.request_reload();
    return make_json_response({{"reloaded", true}});
  });
}

void AdminServer::start() {
  server_.start();
  ::sd_notify(/*unset_environment=*/0, "READY=1");
}

void AdminServer::add_checked_route(const std::vector<std::string>& tokens, Method method,
                                    const std::string& pattern, Handler handler) {
  server_.add_route(
      {method, pattern, std::bind_front(&AdminServer::check_token, this, std::cref(tokens))},
      add_challenge(std::move(handler)));
}

void AdminServer::add_route(Method method, const std::string& pattern, Handler handler) {
  add_checked_route(tokens_, method, pattern, std::move(handler));
}

void AdminServer::add_privileged_route(Method method, const std::string& pattern, Handler handler) {
  add_checked_route(privileged_tokens_, method, pattern, std::move(handler));
}

void AdminServer::add_sealed_route(const std::string& node_name, const std::string& pattern,
                                   Handler handler) {
  add_privileged_route(Method::kPost, pattern,
                       [this, node_name, handler = std::move(handler)](HttpRequest request) {
                         std::unique_lock lock(tokens_mutex_);
                         const SealedExchange exchange(privileged_tokens_, node_name, request);
                         lock.unlock();
                         request.body = exchange.open_request(request.body);
                         HttpResponse response = handler(request);
                         response.body = exchange.seal_response(response.body);
                         response.content_type = "application/octet-stream";
                         return response;
                       });
}

void AdminServer::add_gateway_route(Method method, const std::string& pattern, Handler handler) {
  add_checked_route(gateway_tokens_, method, pattern, std::move(handler));
}

void AdminServer::add_public_route(const std::string& pattern, Handler handler) {
  server_.add_route({.pattern = pattern}, add_challenge(std::move(handler)));
}

void AdminServer::set_tokens(std::vector<std::string> tokens) {
  const std::lock_guard lock(tokens_mutex_);
  tokens_ = std::move(tokens);
}

void AdminServer::set_privileged_tokens(std::vector<std::string> tokens) {
  const std::lock_guard lock(tokens_mutex_);
  privileged_tokens_ = std::move(tokens);
}

void AdminServer::set_gateway_tokens(std::vector<std::string> tokens) {
  const std::lock_guard lock(tokens_mutex_);
  gateway_tokens_ = std::move(tokens);
}

void AdminServer::check_token(const std::vector<std::string>& tokens, const HttpRequest& request) {
  const std::lock_guard lock(tokens_mutex_);
  const auto is_listed = [&](std::string_view presented) {
    return std::ranges::any_of(tokens, std::bind_front(matches_secret, presented));
  };
  const std::string_view token = get_bearer_token(request);
  if (!token.empty() && (is_listed(token) || (derive_token_ && is_listed(derive_token_(token)))))
    return;
  if (verifier_.verify_request(io::read_clock(), tokens, request.get_header_field("authorization"),
                               request.request_line)) {
    return;
  }
  throw http::UnauthorizedError("the Authorization header has no valid admin bearer token",
                                make_challenge());
}

std::string AdminServer::make_challenge() {
  return "Bearer, " + verifier_.make_challenge(io::read_clock());
}

AdminServer::Handler AdminServer::add_challenge(Handler handler) {
  return [this, handler = std::move(handler)](const HttpRequest& request) {
    HttpResponse response = handler(request);
    const std::lock_guard lock(tokens_mutex_);
    response.challenge = make_challenge();
    return response;
  };
}

}  // namespace listcast::admin
