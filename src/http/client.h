#pragma once

#include <chrono>
#include <stop_token>

#include "http/message.h"

namespace listcast::http {

// The HttpError code for a host that answers, but has the port closed.
inline constexpr auto kConnectionRefusedCode = "connection_refused";

struct ClientRequest {
  std::string host;  // An IP address, without brackets.
  uint16_t port = 0;
  Method method = Method::kGet;
  std::string path;  // Percent-encoded
  QueryParameters query;
  HeaderFields header_fields;
  std::string body;
  // Applies separately to connecting, to sending, and to each 64 KiB of the response.
  std::chrono::milliseconds timeout{2000};
  // A stop ends the request as a timeout does.
  std::stop_token stop_token;

  // Returns the path with the query.
  std::string format_target() const;
};

// Sends `request` on a new plain TCP connection, and blocks until the response is complete. Throws
// HttpError with status 0 if there is no valid response of at most 64 MiB. Thread-safe.
HttpResponse send_request(const ClientRequest& request);

}  // namespace listcast::http
