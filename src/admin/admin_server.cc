#include "admin/admin_server.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <httplib.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

namespace listcast::admin {
namespace {

// A silent peer occupies one of the few threads for at most this long per read or write.
constexpr time_t kSocketTimeoutSeconds = 2;
// Bounds the recursion depth of std::regex.
constexpr size_t kMaxPathBytes = 1024;
constexpr auto kBearerPrefix = "Bearer ";
constexpr auto kTextContentType = "text/plain; version=0.0.4; charset=utf-8";

struct Route {
  Method method;
  std::regex pattern;
  bool is_public;
  AdminServer::Handler handler;
};

std::optional<Method> parse_method(const std::string& name) {
  if (name == "GET" || name == "HEAD") return Method::kGet;
  if (name == "POST") return Method::kPost;
  if (name == "DELETE") return Method::kDelete;
  return std::nullopt;
}

// httplib applies its size limit to neither chunked nor compressed bodies, so both are refused.
void check_request_size(const httplib::Request& request) {
  if (request.path.size() > kMaxPathBytes) {
    throw HttpError(414, fmt::format("the path exceeds {} bytes", kMaxPathBytes));
  }
  if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding")) {
    throw HttpError(411, "the request body must be unencoded and have a Content-Length");
  }
  if (request.get_header_value<uint64_t>("Content-Length") > kMaxRequestBodyBytes) {
    throw HttpError(413, fmt::format("the request body exceeds {} bytes", kMaxRequestBodyBytes));
  }
}

void write_response(HttpResponse source, httplib::Response& response) {
  response.status = source.status;
  response.body = std::move(source.body);
  response.set_header("Content-Type", source.content_type);
  response.set_header("Cache-Control", "no-store");
  response.set_header("X-Content-Type-Options", "nosniff");
  response.set_header("Content-Security-Policy",
                      "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'");
  if (source.status == 401) response.set_header("WWW-Authenticate", "Bearer");
}

}  // namespace

class AdminServer::Implementation {
 public:
  explicit Implementation(const AdminServerOptions& options) : tokens(options.tokens) {
    server.new_task_queue = [count = options.thread_count] {
      return new httplib::ThreadPool(count);
    };
    // An idle keep-alive connection would occupy a thread.
    server.set_keep_alive_max_count(1);
    server.set_keep_alive_timeout(kSocketTimeoutSeconds);
    server.set_read_timeout(kSocketTimeoutSeconds);
    server.set_write_timeout(kSocketTimeoutSeconds);
    server.set_tcp_nodelay(true);
    // A request is answered before its body is read, unless it is authorized and has one.
    server.set_pre_routing_handler([this](const auto& request, auto& response) {
      return answer_request(request, response, /*has_read_body=*/false)
                 ? httplib::Server::HandlerResponse::Handled
                 : httplib::Server::HandlerResponse::Unhandled;
    });
    const auto answer_with_body = [this](const httplib::Request& request,
                                         httplib::Response& response) {
      answer_request(request, response, /*has_read_body=*/true);
    };
    server.Get(".*", answer_with_body).Post(".*", answer_with_body).Delete(".*", answer_with_body);
    bind_address(options.host, options.port);
  }

  httplib::Server server;
  std::vector<Route> routes;
  std::thread thread;
  int port = 0;
  int listening_socket = -1;  // Owned here until start() passes it to httplib.
  std::mutex tokens_mutex;
  std::vector<std::string> tokens;

 private:
  void bind_address(const std::string& host, uint16_t requested_port) {
    // The default, SO_REUSEPORT, would let two nodes share one port unnoticed.
    server.set_socket_options([this](int descriptor) {
      const int enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
      listening_socket = descriptor;
    });
    if (requested_port == 0) {
      port = server.bind_to_any_port(host);
    } else {
      port = server.bind_to_port(host, requested_port) ? requested_port : -1;
    }
    if (port < 0) {
      throw std::system_error(
          errno, std::generic_category(),
          fmt::format("cannot listen on admin address {} port {}", host, requested_port));
    }
    // httplib's compiled-in backlog of 5 overflows when several monitors poll at once.
    listen(listening_socket, 128);
  }

  bool is_authorized(const httplib::Request& request) {
    const std::string header = request.get_header_value("Authorization");
    if (!absl::StartsWithIgnoreCase(header, kBearerPrefix)) return false;
    const std::string secret = header.substr(std::strlen(kBearerPrefix));
    const std::lock_guard lock(tokens_mutex);
    return std::ranges::any_of(tokens, [&](const std::string& token) {
      return !token.empty() && secret.size() == token.size() &&
             sodium_memcmp(secret.data(), token.data(), token.size()) == 0;
    });
  }

  // Returns nullopt if the route needs a body that has not been read yet.
  std::optional<HttpResponse> route_request(const httplib::Request& request, bool has_read_body) {
    check_request_size(request);
    const std::optional<Method> method = parse_method(request.method);
    bool is_path_known = false;
    for (const Route& route : routes) {
      std::smatch match;
      if (!std::regex_match(request.path, match, route.pattern)) continue;
      is_path_known = true;
      if (method != route.method) continue;
      if (!route.is_public && !is_authorized(request)) {
        throw HttpError(401, "the Authorization header has no valid admin bearer token");
      }
      if (!has_read_body && request.get_header_value<uint64_t>("Content-Length") > 0) return {};
      return route.handler({.path_parameters = {match.begin() + 1, match.end()},
                            .query = {request.params.begin(), request.params.end()},
                            .body = request.body});
    }
    throw HttpError(is_path_known ? 405 : 404,
                    fmt::format("no route for {} {}", request.method, request.path));
  }

  bool answer_request(const httplib::Request& request, httplib::Response& response,
                      bool has_read_body) {
    std::optional<HttpResponse> result;
    try {
      result = route_request(request, has_read_body);
    } catch (const HttpError& error) {
      // Status 0 comes from a request that the handler made to another node.
      result = make_json_response({{"error", error.what()}},
                                  error.get_status() == 0 ? 502 : error.get_status());
    } catch (const std::exception& error) {
      result = make_json_response({{"error", error.what()}}, 500);
    }
    if (result) write_response(std::move(*result), response);
    return result.has_value();
  }
};

AdminServer::AdminServer(AdminServerOptions options)
    : implementation_(std::make_unique<Implementation>(options)) {
  add_public_route("/healthz", [](const HttpRequest&) {
    return make_json_response({{"healthy", true}});
  });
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
}

AdminServer::~AdminServer() {
  stop();
  if (implementation_->listening_socket >= 0) close(implementation_->listening_socket);
}

void AdminServer::add_route(Method method, const std::string& pattern, Handler handler) {
  implementation_->routes.push_back({method, std::regex(pattern), false, std::move(handler)});
}

void AdminServer::add_public_route(const std::string& pattern, Handler handler) {
  implementation_->routes.push_back({Method::kGet, std::regex(pattern), true, std::move(handler)});
}

void AdminServer::start() {
  httplib::Server& server = implementation_->server;
  implementation_->listening_socket = -1;
  implementation_->thread = std::thread([&server] { server.listen_after_bind(); });
  // httplib ignores a stop() that precedes its accept loop.
  while (!server.is_running()) std::this_thread::sleep_for(std::chrono::microseconds(200));
}

void AdminServer::stop() {
  if (!implementation_->thread.joinable()) return;
  implementation_->server.stop();
  implementation_->thread.join();
}

void AdminServer::set_tokens(std::vector<std::string> tokens) {
  const std::lock_guard lock(implementation_->tokens_mutex);
  implementation_->tokens = std::move(tokens);
}

uint16_t AdminServer::get_port() const {
  return static_cast<uint16_t>(implementation_->port);
}

}  // namespace listcast::admin
