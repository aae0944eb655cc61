#include "http/message.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

namespace listcast::http {

std::string_view HttpRequest::get_header_field(const std::string& name) const {
  const auto entry = header_fields.find(name);
  return entry == header_fields.end() ? std::string_view() : entry->second;
}

const std::string& HttpRequest::get_parameter(const std::string& name) const {
  const auto entry = query.find(name);
  if (entry == query.end() || entry->second.empty()) {
    throw HttpError(400, fmt::format("query parameter '{}' is required", name));
  }
  return entry->second;
}

uint64_t HttpRequest::get_integer_parameter(const std::string& name, uint64_t maximum,
                                            std::optional<uint64_t> default_value) const {
  if (default_value && !query.contains(name)) return *default_value;
  const std::string& text = get_parameter(name);
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value > maximum) {
    throw HttpError(
        400, fmt::format("query parameter '{}' must be an integer from 0 to {}, got '{}'", name,
                         maximum, text));
  }
  return value;
}

double HttpRequest::get_time_parameter(const std::string& name, double default_value) const {
  if (!query.contains(name)) return default_value;
  const std::string& text = get_parameter(name);
  double value = 0;
  if (absl::SimpleAtod(text, &value) && value >= 0) return value;
  throw HttpError(400,
                  fmt::format("query parameter '{}' must be Unix seconds, got '{}'", name, text));
}

std::string serialize_json(const nlohmann::json& value, int indent) {
  return value.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace);
}

HttpResponse make_json_response(const nlohmann::json& value, int status) {
  return {.status = status, .body = serialize_json(value) + "\n"};
}

std::string_view get_method_name(Method method) {
  return method == Method::kGet ? "GET" : method == Method::kPost ? "POST" : "DELETE";
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace listcast::http
