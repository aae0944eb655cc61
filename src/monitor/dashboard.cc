#include "monitor/dashboard.h"

#include <filesystem>

namespace listcast::monitor {

void add_dashboard_routes(admin::AdminServer& server) {
  const std::map<std::string, std::string> content_types = {
      {".html", "text/html"}, {".css", "text/css"}, {".js", "text/javascript"}};
  const std::map<std::string, std::string> assets = {
#include "dashboard_assets.inc"
  };
  for (const auto& [name, content] : assets) {
    const admin::HttpResponse response{
        .body = content,
        .content_type =
            content_types.at(std::filesystem::path(name).extension()) + "; charset=utf-8"};
    server.add_public_route(
        name == "index.html" ? "/" : "/" + name,
        [response](const admin::HttpRequest&) { return admin::HttpResponse(response); });
  }
}

}  // namespace listcast::monitor
