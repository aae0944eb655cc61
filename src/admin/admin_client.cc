#include "admin/admin_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "http/client.h"

namespace listcast::admin {

void check_status(const HttpResponse& response) {
  if (response.status / 100 == 2) return;
  nlohmann::json value = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (value.contains("error") && value["error"].is_string()) {
    throw HttpError(response.status, value["error"].get<std::string>(),
                    value["code"].is_string() ? value["code"].get<std::string>() : "");
  }
  throw HttpError(
      response.status,
      fmt::format("the node answered with status {} and an unexpected body", response.status));
}

HttpResponse AdminClient::send_request(Method method, const std::string& path,
                                       const QueryParameters& query,
                                       const std::string& body) const {
  http::ClientRequest request{host, port, method, path, query, {}, body, timeout};
  if (!token.empty()) request.header_fields["Authorization"] = "Bearer " + token;
  if (!body.empty()) request.header_fields["Content-Type"] = "application/json";
  return http::send_request(request);
}

nlohmann::json AdminClient::request_json(Method method, const std::string& path,
                                         const QueryParameters& query,
                                         const std::string& body) const {
  const HttpResponse response = send_request(method, path, query, body);
  check_status(response);
  nlohmann::json value = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!value.is_discarded()) return value;
  throw HttpError(502, fmt::format("{} port {} answered {} with status {} and an unexpected body",
                                   host, port, path, response.status));
}

nlohmann::json AdminClient::get_json(const std::string& path, const QueryParameters& query) const {
  return request_json(Method::kGet, path, query);
}

bool AdminClient::is_ready() const {
  try {
    return send_request(Method::kGet, "/readyz").status == 200;
  } catch (const HttpError&) {
    return false;
  }
}

}  // namespace listcast::admin
