#pragma once

#include <string>
#include <string_view>

namespace listcast::http {

struct Url {
  bool is_https = false;
  // A name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;
  // The value of the Host header field.
  std::string authority;
  // Percent-encoded, without a final '/'.
  std::string path;
  std::string fragment;
  // The name that the certificate must have, if that is not `host`.
  std::string server_name;

  // Throws std::invalid_argument unless `text` is an http:// or https:// URL with a host, and
  // without user information or a query.
  static Url parse(std::string_view text);

  Url append_path(std::string_view suffix) const;
  // Omits the fragment.
  std::string to_string() const;
};

}  // namespace listcast::http
