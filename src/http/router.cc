#include "http/router.h"

#include <fmt/format.h>

namespace listcast::http {

void Router::add_entry(RouteEntry entry) {
  std::regex pattern(entry.route.pattern);
  entries_.emplace_back(std::move(pattern), std::move(entry));
}

RouteEntry& Router::match_request(RequestHeader& header) {
  const std::string method = header.method == "HEAD" ? "GET" : header.method;
  bool is_path_known = false;
  for (auto& [pattern, entry] : entries_) {
    std::smatch match;
    if (!std::regex_match(header.path, match, pattern)) continue;
    is_path_known = true;
    if (method != get_method_name(entry.route.method)) continue;
    header.request.path_parameters.assign(match.begin() + 1, match.end());
    if (entry.route.check_access) entry.route.check_access(header.request);
    return entry;
  }
  throw HttpError(is_path_known ? 405 : 404,
                  fmt::format("no route for {} {}", header.method, header.path));
}

}  // namespace listcast::http
