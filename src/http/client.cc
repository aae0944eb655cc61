#include "http/client.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "http/stream.h"

namespace listcast::http {
namespace {

constexpr size_t kMaxResponseBytes = 64 * 1024 * 1024;
constexpr size_t kBytesPerTimeout = 64 * 1024;

beast::http::request<beast::http::string_body> make_message(const ClientRequest& request) {
  beast::http::request<beast::http::string_body> message;
  message.method_string(get_method_name(request.method));
  message.target(request.format_target());
  const bool is_ipv6 = request.host.find(':') != std::string::npos;
  message.set("Host", fmt::format("{}:{}", is_ipv6 ? "[" + request.host + "]" : request.host,
                                  request.port));
  for (const auto& [name, value] : request.header_fields) message.set(name, value);
  message.keep_alive(false);
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

// Throws boost::system::system_error.
HttpResponse exchange_messages(const ClientRequest& request) {
  asio::io_context context(1);
  Stream stream(Socket(context), nullptr);
  ErrorCode error;
  size_t transferred_size = 0;
  const auto store_result = [&](ErrorCode result, size_t size) {
    error = result;
    transferred_size = size;
  };
  const auto finish_operation = [&] {
    context.restart();
    error = asio::error::operation_aborted;
    const std::stop_callback stop_context(request.stop_token, [&] { context.stop(); });
    context.run();
    if (error) throw boost::system::system_error(error);
    return transferred_size;
  };

  stream.set_timeout(request.timeout);
  stream.start_connect({asio::ip::make_address(request.host), request.port}, store_result);
  finish_operation();

  const auto message = make_message(request);
  stream.set_timeout(request.timeout);
  beast::http::async_write(stream, message, store_result);
  finish_operation();

  beast::flat_buffer buffer;
  buffer.reserve(kBytesPerTimeout);
  beast::http::response_parser<beast::http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  while (!parser.is_done()) {
    stream.set_timeout(request.timeout);
    for (size_t size = 0; size < kBytesPerTimeout && !parser.is_done();) {
      beast::http::async_read_some(stream, buffer, parser, store_result);
      size += finish_operation();
    }
  }
  return {.status = static_cast<int>(parser.get().result_int()),
          .body = std::move(parser.get().body()),
          .content_type = parser.get()["Content-Type"],
          .challenge = parser.get()["WWW-Authenticate"]};
}

}  // namespace

std::string ClientRequest::format_target() const {
  std::string target = path;
  char separator = '?';
  for (const auto& [name, value] : query) {
    target += std::exchange(separator, '&') + name + "=" + encode_url_component(value);
  }
  return target;
}

HttpResponse send_request(const ClientRequest& request) {
  try {
    return exchange_messages(request);
  } catch (const boost::system::system_error& error) {
    throw HttpError(
        0,
        fmt::format("no response from {} port {} to {} {} ({})", request.host, request.port,
                    get_method_name(request.method), request.path, error.code().message()),
        error.code() == asio::error::connection_refused ? kConnectionRefusedCode : "");
  }
}

}  // namespace listcast::http
