#include "http/url.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <boost/url/parse.hpp>
#include <stdexcept>

namespace listcast::http {

Url Url::parse(std::string_view text) {
  namespace urls = boost::urls;
  const auto view = urls::parse_uri(text);
  const bool is_https = view && view->scheme_id() == urls::scheme::https;
  if (!view || (!is_https && view->scheme_id() != urls::scheme::http) ||
      view->encoded_host().empty() || view->has_userinfo() || view->has_query() ||
      // A port above 65535 wraps.
      (view->has_port() && view->port() != std::to_string(view->port_number()))) {
    throw std::invalid_argument(
        fmt::format("{:?} is not a URL of the form https://HOST[:PORT][/PATH]", text));
  }
  const uint16_t default_port = is_https ? 443 : 80;
  const std::string path(view->encoded_path());
  return {.is_https = is_https,
          .host = view->host_address(),
          .port = view->has_port() ? view->port_number() : default_port,
          .authority = std::string(view->encoded_host_and_port()),
          .path = std::string(absl::StripSuffix(path, "/")),
          .fragment = view->fragment()};
}

Url Url::append_path(std::string_view suffix) const {
  Url url = *this;
  url.path += suffix;
  return url;
}

std::string Url::to_string() const {
  return fmt::format("{}://{}{}", is_https ? "https" : "http", authority, path);
}

}  // namespace listcast::http
