// Encrypts and authenticates the bodies of one request and its response with an admin token.
#pragma once

#include <optional>
#include <span>

#include "admin/http.h"
#include "base/bytes.h"

namespace listcast::admin {

class SealedExchange {
 public:
  // What sealing adds to a body.
  static constexpr size_t kOverheadSize = 40;

  // For a client. Adds a nonce and the name of the expected server to `query`, which the request's
  // signature covers. So a response fits only that request to that node.
  SealedExchange(const std::string& token, const std::string& node_name, QueryParameters& query);
  // For a server. Throws HttpError unless the request is for `node_name`, and for one of `tokens`.
  SealedExchange(std::span<const std::string> tokens, const std::string& node_name,
                 const HttpRequest& request);

  std::string seal_request(std::string_view body) const;
  std::string seal_response(std::string_view body) const;
  // These throw HttpError if `sealed` has been altered.
  std::string open_request(std::string_view sealed) const;
  std::string open_response(std::string_view sealed) const;

 private:
  Key key_{};
};

}  // namespace listcast::admin
