#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <variant>

#include "http/message.h"
#include "http/tls_options.h"
#include "http/websocket.h"

namespace listcast::http {

// The size limits are in http/codec.h and http/websocket.h.
struct ServerOptions {
  std::string host = "127.0.0.1";  // An IP address, without brackets.
  uint16_t port = 0;               // 0 picks a free port.
  std::optional<TlsOptions> tls;
  // Runs the computations of TLS handshakes on another thread, so that they delay no open
  // connection. It must call every step that it gets until the server has stopped.
  HandshakeRunner run_handshake_step;
  // The threads for handlers. One more runs the event loop.
  size_t thread_count = 2;
  // Applies separately to receiving a whole request, to its wait for a thread (503), and to sending
  // each MiB of its response.
  std::chrono::milliseconds request_timeout{10'000};
  // Of the connections that wait for their peer, counted separately for those that have passed a
  // route's check_access. A further one closes others, so slow peers cannot keep others out.
  size_t max_connection_count = 256;
  // The same for the unauthorized ones whose request exceeds kMaxHeaderBytes, and so needs memory.
  size_t max_upload_count = 256;
  // Of the requests that run or wait for a thread, per route. Further ones get 503.
  size_t max_pending_request_count = 128;
  // A further upgrade closes a WebSocket that is not marked as authorized, or else gets 503.
  size_t max_websocket_count = 4096;
  // A WebSocket is pinged after half of this silence, and closed after all of it.
  std::chrono::milliseconds websocket_idle_timeout{30'000};
  // A GET request whose target starts with it may have a header of kMaxLongHeaderBytes.
  std::string long_target_prefix;
};

// Selects the requests of one handler. The first matching route wins.
struct Route {
  Method method = Method::kGet;  // kGet includes HEAD.
  // A regular expression for the whole percent-decoded path, such as "/v1/calls/(.+)".
  std::string pattern;
  // May throw HttpError to refuse the request. It runs on the event loop, before the body is read.
  std::function<void(const HttpRequest&)> check_access;
};

// An HttpError that it throws becomes that status; any other exception becomes 500.
using RequestHandler = std::function<HttpResponse(const HttpRequest&)>;
// Thread-safe, and may outlive the server. Returns false if the request already has a response.
using Responder = std::function<bool(HttpResponse)>;
// Runs on the event loop, and may throw like a RequestHandler. Without a response within the
// request timeout, the status is 504.
using DeferredHandler = std::function<void(const HttpRequest&, const Responder&)>;

// Takes a refusal, or the handler for the upgraded connection. That is dropped unused if the client
// has gone. Otherwise like a Responder.
using UpgradeResponder = std::function<void(std::variant<HttpResponse, WebSocketHandler>)>;
// Like a DeferredHandler. Its connection counts as an unauthorized WebSocket meanwhile.
using UpgradeHandler = std::function<void(const HttpRequest&, const UpgradeResponder&)>;

enum class Execution : uint8_t {
  kThreadPool,  // The handler may block, and runs concurrently with others.
  kEventLoop,   // The handler must not block, and never waits for another.
};

// An event-driven HTTP/1.1 server. Declare it after everything that its handlers use.
class Server {
 public:
  // Binds the address and loads the TLS files, or throws std::runtime_error.
  explicit Server(const ServerOptions& options);
  ~Server();

  // Add all routes before start().
  void add_route(Route route, RequestHandler handler, Execution execution = Execution::kThreadPool);
  void add_deferred_route(Route route, DeferredHandler handler);
  void add_websocket_route(Route route, WebSocketHandler handler);
  void add_deferred_websocket_route(Route route, UpgradeHandler handler);

  // Starts the threads, once. They inherit the caller's signal mask.
  void start();
  // Waits for the running handlers, and closes all connections. Idempotent; the destructor calls
  // it.
  void stop();

  // Loads the TLS files again for new connections, or throws std::runtime_error and keeps the
  // previous certificate. `files` replaces those of the options for this call.
  void reload_certificate(const std::optional<TlsOptions>& files = {});

  uint16_t get_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace listcast::http
