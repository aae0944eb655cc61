#include "http/codec.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <boost/url/parse.hpp>

namespace listcast::http {
namespace {

namespace beast = boost::beast;

void parse_target(std::string_view target, RequestHeader& header) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) throw HttpError(400, "the request target is malformed: " + url.error().message());
  header.path = url->path();
  if (header.path.size() > kMaxPathBytes) {
    throw HttpError(414, fmt::format("the path exceeds {} bytes", kMaxPathBytes));
  }
  const auto decode_text = [](std::string text) {
    std::ranges::replace(text, '+', ' ');
    return boost::urls::pct_string_view(text).decode();
  };
  for (const auto& parameter : url->encoded_params()) {
    header.request.query.emplace(decode_text(std::string(parameter.key)),
                                 decode_text(std::string(parameter.value)));
  }
}

}  // namespace

RequestHeader parse_request_header(std::string_view text, bool may_be_long) {
  const size_t max_size = may_be_long ? kMaxLongHeaderBytes : kMaxHeaderBytes;
  const size_t max_line_size = may_be_long ? kMaxLongHeaderBytes : kMaxRequestLineBytes;
  if (std::min(text.find("\r\n"), text.size()) > max_line_size) {
    throw HttpError(414, fmt::format("the request line exceeds {} bytes", max_line_size));
  }
  if (!text.ends_with(kHeaderTerminator) || text.size() > max_size) {
    throw HttpError(431, fmt::format("the request header exceeds {} bytes", max_size));
  }
  beast::http::request_parser<beast::http::empty_body> parser;
  parser.header_limit(max_size);
  parser.body_limit(kMaxRequestBodyBytes);
  boost::system::error_code error;
  parser.put(boost::asio::buffer(text), error);
  if (error == beast::http::error::body_limit) {
    throw HttpError(413, fmt::format("the request body exceeds {} bytes", kMaxRequestBodyBytes));
  }
  if (error) throw HttpError(400, "the request header is malformed: " + error.message());

  const auto& message = parser.get();
  if (message.count("Transfer-Encoding") > 0 || message.count("Content-Encoding") > 0) {
    throw HttpError(411, "the request body must be unencoded and have a Content-Length");
  }
  RequestHeader header{.method = message.method_string(),
                       .body_size = parser.content_length().value_or(0),
                       .is_keep_alive = message.keep_alive(),
                       .is_websocket_upgrade = beast::websocket::is_upgrade(message)};
  parse_target(message.target(), header);
  header.request.request_line = header.method + " " + std::string(message.target());
  for (const auto& field : message) {
    header.request.header_fields.emplace(absl::AsciiStrToLower(std::string(field.name_string())),
                                         field.value());
  }
  return header;
}

std::string serialize_response(const RequestHeader& header, const HttpResponse& response) {
  const std::string challenge =
      response.status == 401 && response.challenge.empty() ? "Bearer" : response.challenge;
  return fmt::format(
      "HTTP/1.1 {} {}\r\n"
      "Content-Type: {}\r\n"
      "Content-Length: {}\r\n"
      "Connection: {}\r\n"
      "Cache-Control: no-store\r\n"
      "X-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'self'; img-src 'self' data:; frame-ancestors "
      "'none'{}\r\n"
      "{}{}{}{}\r\n{}",
      response.status,
      std::string_view(beast::http::obsolete_reason(beast::http::int_to_status(response.status))),
      response.content_type, response.body.size(), header.is_keep_alive ? "keep-alive" : "close",
      response.allows_remote_websockets
          ? "; connect-src 'self' ws: wss: http: https:; worker-src blob:"
          : "",
      response.allows_cross_origin_fetch ? "Cross-Origin-Resource-Policy: cross-origin\r\n" : "",
      response.allows_any_origin ? "Access-Control-Allow-Origin: *\r\n" : "",
      response.location.empty() ? "" : "Location: " + response.location + "\r\n",
      challenge.empty() ? "" : "WWW-Authenticate: " + challenge + "\r\n",
      header.method == "HEAD" ? std::string_view() : response.body);
}

}  // namespace listcast::http
