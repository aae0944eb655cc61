// Internal to src/http.
#pragma once

#include <regex>
#include <variant>
#include <vector>

#include "http/codec.h"
#include "http/server.h"

namespace listcast::http {

struct RouteEntry {
  Route route;
  std::variant<RequestHandler, DeferredHandler, WebSocketHandler, UpgradeHandler> handler;
  Execution execution = Execution::kEventLoop;
  size_t pending_request_count = 0;
};

class Router {
 public:
  void add_entry(RouteEntry entry);
  // Returns the entry that accepts the request, and sets the request's path parameters. Throws
  // HttpError 404 or 405, or whatever the route's check_access throws.
  RouteEntry& match_request(RequestHeader& header);

 private:
  std::vector<std::pair<std::regex, RouteEntry>> entries_;
};

}  // namespace listcast::http
