#include "admin/admin_client.h"

#include <fmt/format.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/request_signature.h"
#include "http/client.h"

namespace listcast::admin {
namespace {

// Each server's latest nonce, which saves all but the first request a round of 401. Thread-safe.
class NonceCache {
 public:
  std::optional<std::string> find_nonce(const AdminClient& client) {
    const std::lock_guard lock(mutex_);
    return nonces_[{client.host, client.port}];
  }

  void set_nonce(const AdminClient& client, const std::string& nonce) {
    const std::lock_guard lock(mutex_);
    nonces_[{client.host, client.port}] = nonce;
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, uint16_t>, std::optional<std::string>> nonces_;
};

NonceCache nonce_cache;

void add_signature(const std::string& token, const std::string& nonce,
                   http::ClientRequest& request) {
  request.header_fields["Authorization"] = sign_request(
      token, nonce, fmt::format("{} {}", get_method_name(request.method), request.format_target()));
}

}  // namespace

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
  http::ClientRequest request{host, port, method, path, query, {}, body, timeout, stop_token};
  if (!body.empty()) request.header_fields["Content-Type"] = "application/json";
  if (token.empty()) return http::send_request(request);
  if (const auto nonce = nonce_cache.find_nonce(*this)) add_signature(token, *nonce, request);
  HttpResponse response = http::send_request(request);
  const std::optional<std::string> nonce = parse_challenge(response.challenge);
  if (nonce) nonce_cache.set_nonce(*this, *nonce);
  if (response.status != 401 || !nonce) return response;
  add_signature(token, *nonce, request);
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
