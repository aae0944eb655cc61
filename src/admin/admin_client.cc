#include "admin/admin_client.h"

#include <fmt/format.h>
#include <httplib.h>

#include <csignal>
#include <nlohmann/json.hpp>

namespace listcast::admin {
namespace {

constexpr size_t kMaxResponseBytes = 64 * 1024 * 1024;

const char* get_method_name(Method method) {
  return method == Method::kGet ? "GET" : method == Method::kPost ? "POST" : "DELETE";
}

}  // namespace

HttpResponse AdminClient::send_request(Method method, const std::string& path,
                                       const QueryParameters& query,
                                       const std::string& body) const {
  // httplib writes without MSG_NOSIGNAL, so a node that dies mid-request would end this process.
  [[maybe_unused]] static const auto kPreviousHandler = std::signal(SIGPIPE, SIG_IGN);

  httplib::Client client(host, port);
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_tcp_nodelay(true);
  client.set_url_encode(false);
  if (!token.empty()) client.set_bearer_token_auth(token);

  httplib::Request request;
  request.method = get_method_name(method);
  request.path = path;
  char separator = '?';
  for (const auto& [name, value] : query) {
    request.path += separator + name + "=" + encode_url_component(value);
    separator = '&';
  }
  request.body = body;
  if (!body.empty()) request.set_header("Content-Type", "application/json");
  HttpResponse response;
  request.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    response.body.append(data, size);
    return response.body.size() <= kMaxResponseBytes;
  };

  const httplib::Result result = client.send(request);
  if (!result) {
    throw HttpError(0, fmt::format("no response from {} port {} to {} {} ({} error)", host, port,
                                   request.method, path, httplib::to_string(result.error())));
  }
  response.status = result->status;
  response.content_type = result->get_header_value("Content-Type");
  return response;
}

nlohmann::json AdminClient::request_json(Method method, const std::string& path,
                                         const QueryParameters& query,
                                         const std::string& body) const {
  const HttpResponse response = send_request(method, path, query, body);
  nlohmann::json value = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  const bool is_success = response.status / 100 == 2;
  if (is_success && !value.is_discarded()) return value;
  if (value.contains("error") && value["error"].is_string()) {
    throw HttpError(response.status, value["error"].get<std::string>());
  }
  throw HttpError(is_success ? 502 : response.status,
                  fmt::format("{} port {} answered {} with status {} and an unexpected body", host,
                              port, path, response.status));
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
