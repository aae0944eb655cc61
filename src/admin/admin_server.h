#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "admin/http.h"
#include "admin/metrics_writer.h"
#include "admin/reloader.h"
#include "admin/request_signature.h"
#include "http/server.h"

namespace listcast::admin {

struct AdminServerOptions {
  std::string host = "127.0.0.1";  // An IP address, without brackets.
  uint16_t port = 0;               // 0 picks a free port.
  // Each is accepted as a bearer token and as the key of a signature. Several overlap during a
  // rotation. None refuses everyone.
  std::vector<std::string> tokens;
  size_t thread_count = 2;
  // If set, a bearer token is also accepted if this maps it to one of `tokens`.
  std::function<std::string(std::string_view)> derive_token;
  // Returns the reason why the node is not ready, or nullopt if it is. Unset means always ready.
  std::function<std::optional<std::string>()> check_readiness;
  std::function<void(MetricsWriter&)> collect_metrics;
};

// Answers /healthz.
HttpResponse report_health(const HttpRequest& request);
// Returns an empty token if the request has none.
std::string_view get_bearer_token(const HttpRequest& request);
// Compares in constant time.
bool matches_secret(std::string_view presented, const std::string& secret);

// A node's HTTP server. It answers /healthz, /readyz and /metrics without authentication.
//
// Callbacks run concurrently on the server's own threads. An HttpError that they throw becomes that
// status; any other exception becomes 500. Declare the server after everything its callbacks use.
class AdminServer {
 public:
  using Handler = http::RequestHandler;

  // Binds the address, or throws std::runtime_error.
  explicit AdminServer(AdminServerOptions options);

  // Adds a route that requires a token. `pattern` is a regular expression that must match
  // the whole percent-decoded path, such as "/v1/calls/(.+)". The first match wins. Add all routes
  // before start().
  void add_route(Method method, const std::string& pattern, Handler handler);
  // The same for a route that accepts only the tokens of set_privileged_tokens.
  void add_privileged_route(Method method, const std::string& pattern, Handler handler);
  // A privileged POST route whose bodies are sealed (sealed_exchange.h) for `node_name`.
  void add_sealed_route(const std::string& node_name, const std::string& pattern, Handler handler);
  // A route that accepts only the tokens of set_gateway_tokens.
  void add_gateway_route(Method method, const std::string& pattern, Handler handler);
  // Adds a GET route that requires no token.
  void add_public_route(const std::string& pattern, Handler handler);

  // Starts the threads. They inherit the caller's signal mask.
  // A node calls this last, so it also tells systemd that the node has started.
  void start();
  // Waits for running handlers. Idempotent; the destructor calls it.
  void stop() { server_.stop(); }

  // The node's SIGHUP handler calls this. `reload` throws std::runtime_error to refuse the files.
  // POST /v1/reload raises that signal and returns the outcome.
  void run_reload(const std::function<void()>& reload) { reloader_.run_reload(reload); }

  // These are thread-safe.
  void set_tokens(std::vector<std::string> tokens);
  void set_privileged_tokens(std::vector<std::string> tokens);
  void set_gateway_tokens(std::vector<std::string> tokens);
  uint16_t get_port() const { return server_.get_port(); }

 private:
  // In both, `tokens` is one of the three members.
  void add_checked_route(const std::vector<std::string>& tokens, Method method,
                         const std::string& pattern, Handler handler);
  void check_token(const std::vector<std::string>& tokens, const HttpRequest& request);
  // Call it with `tokens_mutex_` locked.
  std::string make_challenge();
  // Each response then offers the current nonce, so that a client's next request needs no 401.
  Handler add_challenge(Handler handler);

  const std::function<std::string(std::string_view)> derive_token_;
  // Guards the next four.
  std::mutex tokens_mutex_;
  std::vector<std::string> tokens_;
  std::vector<std::string> privileged_tokens_;
  std::vector<std::string> gateway_tokens_;
  SignatureVerifier verifier_;
  Reloader reloader_;
  http::Server server_;
};

}  // namespace listcast::admin
