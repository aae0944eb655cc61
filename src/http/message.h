#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace listcast::http {

enum class Method { kGet, kPost, kDelete };

using QueryParameters = std::map<std::string, std::string>;
using HeaderFields = std::map<std::string, std::string>;

// An error with an HTTP status. A handler throws it to answer {"error": message}; the client throws
// it for such an answer, or with status 0 when the server did not answer.
class HttpError : public std::runtime_error {
 public:
  // `code` lets programs tell errors of one status apart. A response carries it unless it is empty.
  HttpError(int status, const std::string& message, std::string code = "")
      : std::runtime_error(message), status_(status), code_(std::move(code)) {}
  int get_status() const { return status_; }
  const std::string& get_code() const { return code_; }

 private:
  int status_;
  std::string code_;
};

// A 401 whose response offers other authentication schemes than Bearer alone.
struct UnauthorizedError : HttpError {
  UnauthorizedError(const std::string& message, std::string offered_challenge)
      : HttpError(401, message), challenge(std::move(offered_challenge)) {}

  std::string challenge;
};

struct HttpRequest {
  // The capture groups of the route's pattern, percent-decoded.
  std::vector<std::string> path_parameters;
  QueryParameters query;
  HeaderFields header_fields;  // Names are in lower case.
  std::string body;
  // The IP address that the connection comes from.
  std::string peer_host;
  // The method and the target as they were sent, such as "GET /v1/calls?limit=1".
  std::string request_line;

  // Returns an empty value if the field is absent. `name` is in lower case.
  std::string_view get_header_field(const std::string& name) const;

  // These throw HttpError 400 if the parameter is empty, malformed, or absent with no default.
  const std::string& get_parameter(const std::string& name) const;
  uint64_t get_integer_parameter(const std::string& name, uint64_t maximum,
                                 std::optional<uint64_t> default_value = std::nullopt) const;
  double get_time_parameter(const std::string& name, double default_value) const;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json; charset=utf-8";
  // Whether the page may open WebSockets, and send beacons, to other servers than its own.
  bool allows_remote_websockets = false;
  // Whether a cross-origin isolated page may fetch it. That lets no other origin read it.
  bool allows_cross_origin_fetch = false;
  // The WWW-Authenticate field. A 401 without one offers Bearer.
  std::string challenge;
  // Whether the pages of every origin may read it.
  bool allows_any_origin = false;
  // The Location field, if it is not empty.
  std::string location;
};

// Serializes `value`, replacing invalid UTF-8 instead of throwing.
std::string serialize_json(const nlohmann::json& value, int indent = -1);

HttpResponse make_json_response(const nlohmann::json& value, int status = 200);

std::string_view get_method_name(Method method);

// Percent-encodes `text` for use as one path segment or query value.
std::string encode_url_component(std::string_view text);

}  // namespace listcast::http
