#pragma once

#include <chrono>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <string>

#include "admin/http.h"

namespace listcast::admin {

// Throws HttpError with the server's message unless the status is 2xx.
void check_status(const HttpResponse& response);

// A blocking client for a node's AdminServer. Thread-safe: each request has its own connection.
// It signs its requests with `token`, instead of sending it.
struct AdminClient {
  std::string host;  // An IP address, without brackets.
  uint16_t port = 0;
  std::string token;
  // Applies separately to connecting, to each read and to each write.
  std::chrono::milliseconds timeout{2000};
  // A stop ends every request as a timeout does.
  std::stop_token stop_token;

  // Returns the response whatever its status. Throws HttpError with status 0 if there is none.
  // Encode variable segments of `path` with encode_url_component().
  HttpResponse send_request(Method method, const std::string& path,
                            const QueryParameters& query = {}, const std::string& body = "") const;

  // Returns the parsed body of a 2xx response. Otherwise throws HttpError with the server's
  // message.
  nlohmann::json request_json(Method method, const std::string& path,
                              const QueryParameters& query = {},
                              const std::string& body = "") const;
  nlohmann::json get_json(const std::string& path, const QueryParameters& query = {}) const;

  // Whether /readyz answers 200. Never throws.
  bool is_ready() const;
};

}  // namespace listcast::admin
