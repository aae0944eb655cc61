// A server's conversions between bytes and messages, with its size limits.
#pragma once

#include "http/message.h"

namespace listcast::http {

inline constexpr size_t kMaxHeaderBytes = 16 * 1024;  // With the request line
inline constexpr size_t kMaxRequestLineBytes = 8 * 1024;
// Replaces both for a target with ServerOptions::long_target_prefix.
inline constexpr size_t kMaxLongHeaderBytes = 96 * 1024;
inline constexpr size_t kMaxPathBytes = 1024;  // Bounds the recursion depth of std::regex.
inline constexpr size_t kMaxRequestBodyBytes = 64 * 1024;
inline constexpr std::string_view kHeaderTerminator = "\r\n\r\n";

struct RequestHeader {
  std::string method;
  std::string path;  // Percent-decoded
  // Without path parameters and body.
  HttpRequest request;
  size_t body_size = 0;
  bool is_keep_alive = false;
  bool is_websocket_upgrade = false;
};

// `text` ends with kHeaderTerminator, or is the allowed part of a longer header. Throws
// HttpError 400, 411, 413, 414 or 431.
RequestHeader parse_request_header(std::string_view text, bool may_be_long = false);

// Returns the bytes that answer the request with `header`.
std::string serialize_response(const RequestHeader& header, const HttpResponse& response);

}  // namespace listcast::http
