#include "backend/update_format.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "crypto/keys.h"

namespace listcast::backend {
namespace {

using directory::GrantsUpdate;
using http::HttpError;
using nlohmann::json;
using Action = directory::AdminRequest::Action;

constexpr uint32_t kMaxTimeoutSeconds = 7 * 24 * 3600;

constexpr std::array<std::pair<const char*, std::optional<bool> GrantsUpdate::*>, 5> kGrantFields =
    {{{"publish", &GrantsUpdate::can_publish},
      {"subscribe", &GrantsUpdate::can_subscribe},
      {"publish_data", &GrantsUpdate::can_publish_data},
      {"update_profile", &GrantsUpdate::can_update_profile},
      {"hidden", &GrantsUpdate::is_hidden}}};

[[noreturn]] void reject_field(std::string_view name, std::string_view expectation) {
  throw HttpError(400, fmt::format("field '{}' must be {}", name, expectation));
}

// Reads the fields of one object, so that a misspelled one is an error.
class FieldReader {
 public:
  explicit FieldReader(json object) : object_(std::move(object)) {}

  // Returns nothing for an absent field.
  std::optional<json> take_field(const char* name, json::value_t type, const char* expectation) {
    if (!object_.contains(name)) return std::nullopt;
    json value = std::move(object_[name]);
    object_.erase(name);
    if (value.type() != type) reject_field(name, expectation);
    return value;
  }

  std::optional<std::string> take_text(const char* name) {
    const std::optional<json> value = take_field(name, json::value_t::string, "text");
    return value ? std::optional(value->get<std::string>()) : std::nullopt;
  }

  std::optional<uint32_t> take_count(const char* name, uint32_t maximum) {
    const std::string expectation = fmt::format("an integer from 0 to {}", maximum);
    const auto value = take_field(name, json::value_t::number_unsigned, expectation.c_str());
    if (value && value->get<uint64_t>() > maximum) reject_field(name, expectation);
    return value ? std::optional(value->get<uint32_t>()) : std::nullopt;
  }

  std::optional<SourceMask> take_sources(const char* name) {
    const auto expectation =
        fmt::format("a list of some of {}", fmt::join(auth::kSourceNames, ", "));
    const std::optional<json> names = take_field(name, json::value_t::array, expectation.c_str());
    if (!names) return std::nullopt;
    SourceMask sources = 0;
    for (const json& entry : *names) {
      const auto source = auth::parse_source(entry.is_string() ? entry.get<std::string>() : "");
      if (!source) reject_field(name, expectation);
      sources |= to_mask(*source);
    }
    return sources;
  }

  json take_object(const char* name) {
    return take_field(name, json::value_t::object, "an object").value_or(json::object());
  }

  void check_no_field_remains() const {
    if (!object_.empty())
      throw HttpError(400, fmt::format("field {:?} is unknown", object_.begin().key()));
  }

 private:
  json object_;
};

GrantsUpdate read_grants(FieldReader reader) {
  GrantsUpdate grants{.publish_sources = reader.take_sources("publish_sources")};
  for (const auto& [name, field] : kGrantFields) {
    if (const auto value = reader.take_field(name, json::value_t::boolean, "true or false"))
      grants.*field = value->get<bool>();
  }
  reader.check_no_field_remains();
  return grants;
}

directory::MemberUpdate read_member_update(FieldReader& reader) {
  directory::MemberUpdate update{read_grants(FieldReader(reader.take_object("grants"))),
                                 {reader.take_text("name"), reader.take_text("metadata")},
                                 reader.take_sources("mute").value_or(0),
                                 reader.take_sources("unmute").value_or(0)};
  const json attributes = reader.take_object("attributes");
  for (const auto& [key, value] : attributes.items()) {
    if (!value.is_string()) reject_field("attributes", "an object with text values");
    update.profile.attributes[key] = value;
  }
  if ((update.muted_sources & update.unmuted_sources) != 0)
    reject_field("unmute", "without the sources of 'mute'");
  if (!auth::is_valid_update(update.profile)) throw HttpError(400, auth::describe_profile_limits());
  return update;
}

directory::CallUpdate read_call_update(Action action, FieldReader& reader) {
  directory::CallUpdate update{reader.take_text("metadata"),
                               reader.take_count("max_members", kMaxVisibleMemberCount)};
  constexpr size_t kMaxSize = membership::CallSettings::kMaxMetadataSize;
  if (update.metadata && update.metadata->size() > kMaxSize)
    reject_field("metadata", fmt::format("at most {} bytes", kMaxSize));
  if (update.metadata && !auth::is_valid_text(*update.metadata))
    reject_field("metadata", "text without U+0000");
  if (action != Action::kCreate) return update;
  update.empty_timeout_s = reader.take_count("empty_timeout_s", kMaxTimeoutSeconds).value_or(0);
  update.departure_timeout_s =
      reader.take_count("departure_timeout_s", kMaxTimeoutSeconds).value_or(0);
  return update;
}

json format_member_update(const directory::MemberUpdate& update) {
  json body = {{"attributes", update.profile.attributes},
               {"mute", auth::list_source_names(update.muted_sources)},
               {"unmute", auth::list_source_names(update.unmuted_sources)}};
  if (update.profile.name) body["name"] = *update.profile.name;
  if (update.profile.metadata) body["metadata"] = *update.profile.metadata;
  for (const auto& [name, field] : kGrantFields) {
    if (const std::optional<bool> value = update.grants.*field) body["grants"][name] = *value;
  }
  if (update.grants.publish_sources)
    body["grants"]["publish_sources"] = auth::list_source_names(*update.grants.publish_sources);
  return body;
}

json format_call_update(const directory::CallUpdate& update) {
  json body = json::object();
  if (update.metadata) body["metadata"] = *update.metadata;
  if (update.max_member_count) body["max_members"] = *update.max_member_count;
  if (update.empty_timeout_s != 0) body["empty_timeout_s"] = update.empty_timeout_s;
  if (update.departure_timeout_s != 0) body["departure_timeout_s"] = update.departure_timeout_s;
  return body;
}

json parse_object(const std::string& text) {
  json body = text.empty() ? json::object() : json::parse(text, nullptr, false);
  if (!body.is_object()) throw HttpError(400, "the body must be a JSON object");
  return body;
}

}  // namespace

void check_body_digest(const http::HttpRequest& request) {
  if (request.query.contains("digest") &&
      request.query.at("digest") != compute_body_digest(request.body)) {
    throw HttpError(400, "parameter 'digest' does not match the body");
  }
}

DataRequest parse_data_request(const http::HttpRequest& request) {
  FieldReader reader(parse_object(request.body));
  DataRequest result{request.get_parameter("call"), reader.take_text("topic").value_or("")};
  const std::optional<std::string> text = reader.take_text("text");
  const std::optional<std::string> base64 = reader.take_text("base64");
  const auto recipients = reader.take_field("recipients", json::value_t::array, "a list");
  reader.check_no_field_remains();
  if (text.has_value() == base64.has_value()) reject_field("text", "present unless 'base64' is");
  result.payload = text.value_or("");
  if (base64 && !absl::Base64Unescape(*base64, &result.payload)) reject_field("base64", "Base64");
  if (!recipients) return result;
  // An empty list would otherwise address everyone.
  if (recipients->empty() || !std::ranges::all_of(*recipients, &json::is_string))
    reject_field("recipients", "a list of one or more identities");
  result.recipients = recipients->get<std::set<std::string>>();
  return result;
}

directory::AdminRequest parse_update_request(Action action, const http::HttpRequest& request) {
  check_body_digest(request);
  FieldReader reader(parse_object(request.body));
  directory::AdminRequest result{action, request.get_parameter("call")};
  if (action == Action::kUpdateMember) {
    result.identity = request.get_parameter("identity");
    result.update.member = read_member_update(reader);
  } else {
    result.update.call = read_call_update(action, reader);
  }
  reader.check_no_field_remains();
  return result;
}

std::string serialize_update(const directory::AdminRequest& request) {
  try {
    return (request.action == Action::kUpdateMember ? format_member_update(request.update.member)
                                                    : format_call_update(request.update.call))
        .dump();
  } catch (const json::type_error&) {
    throw HttpError(400, "names, metadata and attributes must be UTF-8");
  }
}

std::string compute_body_digest(std::string_view body) {
  return fmt::format("{:02x}",
                     fmt::join(crypto::derive_key({}, "listcast body 1", as_bytes(body)), ""));
}

}  // namespace listcast::backend
