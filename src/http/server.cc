#include "http/server.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "http/connection.h"
#include "http/handshake_queue.h"
#include "http/router.h"
#include "http/websocket_session.h"

namespace listcast::http {
namespace {

using asio::awaitable;
using asio::use_awaitable;

constexpr int kUpgradeStatus = 101;
// A client that closes sooner has only shut down its sending side, and waits for the response.
constexpr std::chrono::milliseconds kMinClientTimeout{250};
constexpr size_t kResponseBytesPerTimeout = 1024 * 1024;
// Keeps the event loop from spinning while the process has no free file descriptor.
constexpr std::chrono::milliseconds kAcceptRetryDelay{10};
// For the response of a handler that was running when the server was stopped.
constexpr std::chrono::milliseconds kFinalResponseTimeout{200};

HttpResponse make_error_response(const std::exception& error) {
  const auto* http_error = dynamic_cast<const HttpError*>(&error);
  const int status = http_error != nullptr ? http_error->get_status() : 500;
  nlohmann::json body = {{"error", error.what()}};
  if (http_error != nullptr && status != 0 && !http_error->get_code().empty()) {
    body["code"] = http_error->get_code();
  }
  // Status 0 comes from a request that the handler made to another server.
  HttpResponse response = make_json_response(body, status == 0 ? 502 : status);
  if (const auto* unauthorized = dynamic_cast<const UnauthorizedError*>(&error))
    response.challenge = unauthorized->challenge;
  return response;
}

// Returns the size of the header, or of as much as is allowed of it. Returns 0 if the connection
// ended or timed out first.
awaitable<size_t> read_header(Connection& connection, size_t max_size) {
  ErrorCode error;
  const size_t size = co_await asio::async_read_until(
      connection.stream, asio::dynamic_buffer(connection.input, max_size), kHeaderTerminator,
      asio::redirect_error(use_awaitable, error));
  co_return error == asio::error::not_found ? max_size : size;
}

awaitable<std::string> read_body(Connection& connection, size_t size) {
  std::string body = connection.input.substr(0, size);
  const size_t buffered_size = body.size();
  connection.input.erase(0, buffered_size);
  if (buffered_size < size) {
    body.resize(size);
    co_await asio::async_read(connection.stream, asio::buffer(body) + buffered_size, use_awaitable);
  }
  co_return body;
}

}  // namespace

// All but the constructor, start, stop, reload_certificate and call_handler run on the event loop.
class Server::Implementation {
 public:
  explicit Implementation(const ServerOptions& options)
      : options_(options), tls_context_(options.tls ? create_tls_context(*options.tls) : nullptr) {
    try {
      const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(options.host), options.port);
      acceptor_.open(endpoint.protocol());
      acceptor_.set_option(Acceptor::reuse_address(true));
      if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
      acceptor_.bind(endpoint);
      acceptor_.listen();
    } catch (const boost::system::system_error& error) {
      throw std::system_error(
          error.code().value(), std::generic_category(),
          fmt::format("cannot listen for HTTP on {} port {}", options.host, options.port));
    }
    port = acceptor_.local_endpoint().port();
  }

  void start() {
    pool_ = std::make_unique<asio::thread_pool>(options_.thread_count);
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { context_.run(); });
  }

  void stop() {
    if (!thread_.joinable()) return;
    asio::post(context_, [this] {
      is_stopping_ = true;
      acceptor_.close();
      for (Connection::List* list :
           {&unauthorized_connections_, &uploads_, &authorized_connections_, &websockets_}) {
        while (!list->empty()) list->front()->close();
      }
      handshakes_.remove_closed_connections();
    });
    thread_.join();
    pool_->join();
  }

  void reload_certificate(const std::optional<TlsOptions>& files) {
    if (!options_.tls) return;
    asio::post(context_, [this, tls_context = create_tls_context(files.value_or(*options_.tls))] {
      tls_context_ = tls_context;
    });
  }

  Router router;
  uint16_t port = 0;

 private:
  using Acceptor = asio::basic_socket_acceptor<asio::ip::tcp, Executor>;

  awaitable<void> accept_connections() {
    asio::steady_timer retry_timer(context_);
    while (!is_stopping_) {
      ErrorCode error;
      Socket socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      const size_t limit = error == asio::error::no_descriptors ? 0 : options_.max_connection_count;
      if (unauthorized_connections_.size() >= limit) {
        Connection::close_unauthorized_connections(unauthorized_connections_);
        handshakes_.remove_closed_connections();
      }
      if (error) {
        retry_timer.expires_after(kAcceptRetryDelay);
        co_await retry_timer.async_wait(use_awaitable);
      } else {
        asio::co_spawn(context_, serve_connection(std::move(socket)), asio::detached);
      }
    }
  }

  // A network error or a timeout throws, which closes the connection.
  awaitable<void> serve_connection(Socket socket) {
    if (is_stopping_) co_return;
    const auto connection =
        std::make_shared<Connection>(Stream(std::move(socket), tls_context_.get()));
    wait_for_peer(*connection);
    if (options_.run_handshake_step) {
      connection->stream.set_handshake_runner(
          std::bind_front(&HandshakeQueue::add_step, &handshakes_, std::ref(*connection)));
    }
    co_await connection->stream.async_handshake(use_awaitable);
    while (co_await serve_request(connection)) {
      connection->expect_input();
      wait_for_peer(*connection);
    }
  }

  void wait_for_peer(Connection& connection) {
    connection.join_list(*connection.is_authorized ? authorized_connections_
                                                   : unauthorized_connections_);
    if (authorized_connections_.size() > options_.max_connection_count)
      authorized_connections_.front()->close();
    connection.stream.set_timeout(is_stopping_ ? kFinalResponseTimeout : options_.request_timeout);
  }

  void wait_for_upload(Connection& connection) {
    if (*connection.is_authorized) return;
    connection.join_list(uploads_);
    if (uploads_.size() > options_.max_upload_count)
      Connection::close_unauthorized_connections(uploads_);
  }

  // Returns whether another request may follow.
  awaitable<bool> serve_request(const std::shared_ptr<Connection>& connection) {
    size_t header_size = co_await read_header(*connection, kMaxHeaderBytes);
    const bool may_be_long = !options_.long_target_prefix.empty() &&
                             connection->input.starts_with("GET " + options_.long_target_prefix);
    if (may_be_long && header_size == kMaxHeaderBytes) {
      wait_for_upload(*connection);
      header_size = co_await read_header(*connection, kMaxLongHeaderBytes);
    }
    if (header_size == 0) co_return false;
    RequestHeader header;
    HttpResponse response;
    try {
      header = parse_request_header(std::string_view(connection->input).substr(0, header_size),
                                    may_be_long);
      connection->input.erase(0, header_size);
      header.request.peer_host = connection->stream.get_peer_host();
      RouteEntry& entry = router.match_request(header);
      if (const auto* handler = std::get_if<WebSocketHandler>(&entry.handler)) {
        admit_websocket(*connection, header);
        upgrade_connection(connection, header, *handler);
        co_return false;
      }
      if (const auto* handler = std::get_if<UpgradeHandler>(&entry.handler)) {
        admit_websocket(*connection, header);
        response = co_await await_upgrade(connection, header, *handler);
        if (response.status == kUpgradeStatus) co_return false;
        header.is_keep_alive = false;
      } else {
        if (entry.route.check_access && !connection->is_authorized->exchange(true))
          wait_for_peer(*connection);
        if (header.body_size > kMaxHeaderBytes) wait_for_upload(*connection);
        header.request.body = co_await read_body(*connection, header.body_size);
        connection->leave_list();
        response = co_await dispatch_request(*connection, entry, header.request);
      }
    } catch (const std::exception& error) {
      response = make_error_response(error);
      header.is_keep_alive = false;  // The body may be unread.
    }
    const std::string output = serialize_response(header, response);
    for (asio::const_buffer rest = asio::buffer(output); rest.size() > 0;) {
      wait_for_peer(*connection);
      rest += co_await asio::async_write(
          connection->stream, asio::buffer(rest, kResponseBytesPerTimeout), use_awaitable);
    }
    if (is_stopping_) co_return false;
    if (!header.is_keep_alive) co_await connection->stream.async_shutdown(use_awaitable);
    co_return header.is_keep_alive;
  }

  awaitable<HttpResponse> dispatch_request(Connection& connection, RouteEntry& entry,
                                           const HttpRequest& request) {
    const auto* handler = std::get_if<RequestHandler>(&entry.handler);
    if (handler != nullptr && entry.execution == Execution::kEventLoop)
      co_return (*handler)(request);
    // After a pause of this process, the client may have sent this change and later ones elsewhere.
    const std::chrono::milliseconds age = connection.stream.read_input_age();
    if (age > options_.request_timeout ||
        (age > kMinClientTimeout && entry.route.method != Method::kGet &&
         connection.stream.has_peer_closed())) {
      throw HttpError(503, fmt::format("the request has waited for {} ms", age.count()));
    }
    if (entry.pending_request_count >= options_.max_pending_request_count) {
      throw HttpError(503, fmt::format("{} requests for {} are already pending",
                                       entry.pending_request_count, entry.route.pattern));
    }
    ++entry.pending_request_count;
    const absl::Cleanup end_request = [&entry] { --entry.pending_request_count; };
    const auto deadline = std::chrono::steady_clock::now() - age + options_.request_timeout;
    if (handler == nullptr)
      co_return co_await await_response(std::get<DeferredHandler>(entry.handler), request,
                                        deadline);
    co_return co_await asio::co_spawn(*pool_, call_handler(*handler, request, deadline),
                                      use_awaitable);
  }

  awaitable<HttpResponse> await_response(const DeferredHandler& handler, const HttpRequest& request,
                                         std::chrono::steady_clock::time_point deadline) {
    struct Exchange {
      std::mutex mutex;
      // Null once the request has a response.
      std::shared_ptr<asio::steady_timer> timer;
      HttpResponse response;
    };
    const auto timer = std::make_shared<asio::steady_timer>(context_, deadline);
    const auto exchange = std::make_shared<Exchange>();
    exchange->timer = timer;
    const Responder respond = [exchange](HttpResponse response) {
      const std::lock_guard lock(exchange->mutex);
      if (!exchange->timer) return false;
      exchange->response = std::move(response);
      const auto executor = exchange->timer->get_executor();
      asio::post(executor, [waiting = std::move(exchange->timer)] { waiting->cancel(); });
      return true;
    };
    try {
      handler(request, respond);
    } catch (const std::exception& error) {
      respond(make_error_response(error));
    }
    ErrorCode ignored_error;
    co_await timer->async_wait(asio::redirect_error(use_awaitable, ignored_error));
    respond(make_error_response(HttpError(504, "the request has had no result in time")));
    co_return std::move(exchange->response);
  }

  awaitable<HttpResponse> call_handler(const RequestHandler& handler, const HttpRequest& request,
                                       std::chrono::steady_clock::time_point deadline) const {
    try {
      if (is_stopping_) throw HttpError(503, "the server is stopping");
      if (std::chrono::steady_clock::now() > deadline) {
        throw HttpError(503, fmt::format("no thread was free for the request within {} ms",
                                         options_.request_timeout.count()));
      }
      co_return handler(request);
    } catch (const std::exception& error) {
      co_return make_error_response(error);
    }
  }

  // Returns the refusal, or kUpgradeStatus.
  awaitable<HttpResponse> await_upgrade(std::shared_ptr<Connection> connection,
                                        const RequestHeader& header,
                                        const UpgradeHandler& handler) {
    const auto accepted_handler = std::make_shared<WebSocketHandler>();
    const DeferredHandler ask_handler = [&](const HttpRequest& request, const Responder& respond) {
      handler(request, [accepted_handler, respond](auto decision) {
        if (decision.index() == 0) return respond(std::get<0>(std::move(decision)));
        *accepted_handler = std::get<1>(std::move(decision));
        return respond(HttpResponse{kUpgradeStatus});
      });
    };
    const auto deadline = std::chrono::steady_clock::now() + options_.request_timeout;
    HttpResponse response = co_await await_response(ask_handler, header.request, deadline);
    if (response.status == kUpgradeStatus) {
      check_peer(*connection);
      upgrade_connection(connection, header, *accepted_handler);
    }
    co_return response;
  }

  // A request can be a join. After a pause of this process, its client may have joined elsewhere.
  void check_peer(Connection& connection) const {
    if (is_stopping_) throw HttpError(503, "the server is stopping");
    if (connection.stream.has_peer_closed())
      throw HttpError(408, "the client has closed the connection");
  }

  void admit_websocket(Connection& connection, const RequestHeader& header) {
    if (!header.is_websocket_upgrade || header.body_size > 0 || !connection.input.empty()) {
      throw HttpError(400, fmt::format("{} accepts only a WebSocket upgrade", header.path));
    }
    if (is_stopping_ || (websockets_.size() >= options_.max_websocket_count &&
                         !Connection::close_unauthorized_connections(websockets_))) {
      throw HttpError(503, fmt::format("{} WebSockets are already open", websockets_.size()));
    }
    check_peer(connection);
    connection.join_list(websockets_);
  }

  void upgrade_connection(const std::shared_ptr<Connection>& connection,
                          const RequestHeader& header, const WebSocketHandler& handler) {
    connection->expect_input();
    start_websocket_session(connection, header.request, handler, options_.websocket_idle_timeout);
  }

  ServerOptions options_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  // The connections that wait for their peer.
  Connection::List unauthorized_connections_;
  Connection::List uploads_;
  Connection::List authorized_connections_;
  Connection::List websockets_;
  std::atomic<bool> is_stopping_ = false;
  asio::io_context context_{1};
  Acceptor acceptor_{context_};
  HandshakeQueue handshakes_{context_.get_executor(), options_.run_handshake_step};
  std::unique_ptr<asio::thread_pool> pool_;
  std::thread thread_;
};

Server::Server(const ServerOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}

Server::~Server() {
  stop();
}

void Server::add_route(Route route, RequestHandler handler, Execution execution) {
  implementation_->router.add_entry({std::move(route), std::move(handler), execution});
}

void Server::add_deferred_route(Route route, DeferredHandler handler) {
  implementation_->router.add_entry({std::move(route), std::move(handler)});
}

void Server::add_deferred_websocket_route(Route route, UpgradeHandler handler) {
  implementation_->router.add_entry({std::move(route), std::move(handler)});
}

void Server::add_websocket_route(Route route, WebSocketHandler handler) {
  implementation_->router.add_entry({std::move(route), std::move(handler)});
}

void Server::start() {
  implementation_->start();
}

void Server::stop() {
  implementation_->stop();
}

void Server::reload_certificate(const std::optional<TlsOptions>& files) {
  implementation_->reload_certificate(files);
}

uint16_t Server::get_port() const {
  return implementation_->port;
}

}  // namespace listcast::http
