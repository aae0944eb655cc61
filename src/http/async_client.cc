#include "http/async_client.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <future>
#include <mutex>
#include <thread>

#include "http/connection_race.h"
#include "http/websocket_session.h"
#include "io/signal_block.h"

namespace listcast::http {
namespace {

// Bounds a stop while messages keep arriving.
constexpr int kMaxFinalHandlerCount = 10'000;

using namespace std::chrono_literals;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using std::chrono::milliseconds;

constexpr milliseconds kLookupPollInterval = 5ms;
// Proxies and frameworks add cookies and policies.
constexpr uint32_t kMaxResponseHeaderSize = 256 * 1024;
constexpr size_t kMaxQuotedBodySize = 200;

// getaddrinfo cannot be cancelled, and Asio runs all lookups on one thread. With a detached thread
// each, a name server that does not answer delays neither another host nor the destructor.
awaitable<tcp::resolver::results_type> resolve_host(const Url& url, milliseconds timeout) {
  std::packaged_task lookup([url] {
    asio::io_context context;
    return tcp::resolver(context).resolve(url.host, std::to_string(url.port));
  });
  auto result = lookup.get_future();
  std::thread(std::move(lookup)).detach();
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (; result.wait_for(0s) != std::future_status::ready; timeout -= kLookupPollInterval) {
    if (timeout <= 0s) throw std::runtime_error("the name lookup timed out");
    timer.expires_after(kLookupPollInterval);
    co_await timer.async_wait(use_awaitable);
  }
  co_return result.get();
}

using ResponseParser = beast::http::response_parser<beast::http::string_body>;

// Skips interim responses (RFC 9110, section 15.2). The parser is ready for the body.
awaitable<std::unique_ptr<ResponseParser>> read_final_header(Stream& stream,
                                                             beast::flat_buffer& buffer,
                                                             uint64_t max_body_size) {
  while (true) {
    auto parser = std::make_unique<ResponseParser>();
    parser->header_limit(kMaxResponseHeaderSize);
    parser->body_limit(max_body_size);
    co_await beast::http::async_read_header(stream, buffer, *parser, use_awaitable);
    if (parser->get().result_int() / 100 != 1) co_return parser;
  }
}

std::string describe_exception(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const boost::system::system_error& error) {
    return error.code().message();
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

class AsyncClient::Implementation {
 public:
  explicit Implementation(const std::filesystem::path& ca_file)
      : tls_context_(ca_file.empty() ? nullptr : create_client_tls_context(ca_file)) {}

  void start_task(awaitable<void> task, ErrorHandler handle_error) {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    try {
      if (!thread_.joinable()) start_thread();
    } catch (const boost::system::system_error& error) {
      throw std::system_error(error.code(), "cannot start the HTTP thread");
    }
    asio::co_spawn(*context_, std::move(task),
                   [handle_error = std::move(handle_error)](const std::exception_ptr& exception) {
                     if (exception) handle_error(describe_exception(exception));
                   });
  }

  void stop() {
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(is_stopped_, true) || !thread_.joinable()) return;
    }
    context_->stop();
    thread_.join();
    context_.reset();
  }

  awaitable<void> fetch_body(Url url, size_t max_size, milliseconds timeout,
                             std::function<void(std::string)> handle_body) {
    const std::shared_ptr<Stream> stream = co_await open_stream(url, timeout);
    beast::http::request<beast::http::empty_body> request(beast::http::verb::get, url.path, 11);
    request.set("Host", url.authority);
    request.keep_alive(false);
    co_await beast::http::async_write(*stream, request, use_awaitable);
    beast::flat_buffer buffer;
    const auto parser = co_await read_final_header(*stream, buffer, max_size);
    co_await beast::http::async_read(*stream, buffer, *parser, use_awaitable);
    auto& response = parser->get();
    if (response.result() != beast::http::status::ok) {
      throw std::runtime_error(fmt::format("status {}, {:?}", response.result_int(),
                                           response.body().substr(0, kMaxQuotedBodySize)));
    }
    handle_body(std::move(response.body()));
  }

  awaitable<void> post_body(Url url, HeaderFields header_fields, std::string body,
                            milliseconds timeout, std::function<void(int status)> handle_status) {
    const std::shared_ptr<Stream> stream = co_await open_stream(url, timeout);
    beast::http::request<beast::http::string_body> request(beast::http::verb::post, url.path, 11,
                                                           std::move(body));
    header_fields["Host"] = url.authority;
    for (const auto& [name, value] : header_fields) request.set(name, value);
    request.prepare_payload();
    request.keep_alive(false);
    co_await beast::http::async_write(*stream, request, use_awaitable);
    beast::flat_buffer buffer;
    const auto parser = co_await read_final_header(*stream, buffer, UINT64_MAX);
    handle_status(static_cast<int>(parser->get().result_int()));
  }

  awaitable<void> open_websocket(Url url, milliseconds timeout, WebSocketHandler handle_open,
                                 ErrorHandler handle_error) {
    std::shared_ptr<Stream> stream =
        co_await open_stream(url, std::min(timeout, kMaxWebSocketHandshakeTimeout));
    request_websocket_session(std::move(stream), url, std::move(handle_open),
                              std::move(handle_error), timeout);
  }

 private:
  void start_thread() {
    context_.emplace(1);
    // Opens the reactor's descriptors, so that their lack throws here.
    const asio::steady_timer timer(*context_);
    const io::ScopedSignalBlock signal_block;
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "listcast-http");
      const auto guard = asio::make_work_guard(*context_);
      context_->run();
      context_->restart();
      for (int count = 0; count < kMaxFinalHandlerCount; ++count) {
        if (context_->poll_one() == 0) break;
      }
    });
  }

  // The stream's timeout is running when this returns.
  awaitable<std::shared_ptr<Stream>> open_stream(const Url& url, milliseconds timeout) {
    // Loading the system's certificates takes tens of milliseconds.
    if (url.is_https && !tls_context_) tls_context_ = create_client_tls_context({});
    const tcp::resolver::results_type addresses = co_await resolve_host(url, timeout);
    ConnectionRace race(context_->get_executor(), {addresses.begin(), addresses.end()},
                        url.is_https ? tls_context_.get() : nullptr, timeout);
    ErrorCode error = asio::error::host_not_found;
    while (std::shared_ptr<Stream> stream = co_await race.take_stream(error)) {
      stream->set_timeout(timeout);
      stream->set_server_name(url.server_name.empty() ? url.host : url.server_name);
      co_await stream->async_handshake(asio::redirect_error(use_awaitable, error));
      if (!error) co_return stream;
      if (const std::string defect = stream->describe_certificate_defect(); !defect.empty()) {
        throw std::runtime_error("the certificate is not accepted: " + defect);
      }
    }
    throw boost::system::system_error(error);
  }

  std::shared_ptr<asio::ssl::context> tls_context_;
  // Guards the start and the end of the members below.
  std::mutex mutex_;
  bool is_stopped_ = false;
  std::optional<asio::io_context> context_;
  std::thread thread_;
};

AsyncClient::AsyncClient(const std::filesystem::path& ca_file)
    : implementation_(std::make_unique<Implementation>(ca_file)) {}

AsyncClient::~AsyncClient() {
  stop();
}

void AsyncClient::fetch_body(Url url, size_t max_size, milliseconds timeout,
                             std::function<void(std::string)> handle_body,
                             ErrorHandler handle_error) {
  implementation_->start_task(
      implementation_->fetch_body(std::move(url), max_size, timeout, std::move(handle_body)),
      std::move(handle_error));
}

void AsyncClient::post_body(Url url, HeaderFields header_fields, std::string body,
                            milliseconds timeout, std::function<void(int status)> handle_status,
                            ErrorHandler handle_error) {
  implementation_->start_task(
      implementation_->post_body(std::move(url), std::move(header_fields), std::move(body), timeout,
                                 std::move(handle_status)),
      std::move(handle_error));
}

void AsyncClient::open_websocket(Url url, milliseconds timeout, WebSocketHandler handle_open,
                                 ErrorHandler handle_error) {
  auto task = implementation_->open_websocket(std::move(url), timeout, std::move(handle_open),
                                              handle_error);
  implementation_->start_task(std::move(task), std::move(handle_error));
}

void AsyncClient::stop() {
  implementation_->stop();
}

}  // namespace listcast::http
