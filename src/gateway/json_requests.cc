#include "gateway/json_requests.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/token.h"
#include "gateway/json_text.h"
#include "membership/roster.h"

namespace listcast::gateway {
namespace {

using nlohmann::json;
using Type = json::value_t;

// With every character escaped, they still fit a WebSocket message.
constexpr size_t kMaxMessagesPerState = 16;
constexpr size_t kMaxMessagesPerDataRequest = 256;
// Keys, values and brackets of a message from a connection that has proved no membership.
constexpr size_t kMaxUnauthorizedElementCount = 128;
constexpr size_t kMaxCancellationBytes = 256;

const json& get_field(const json& object, const char* name, Type type) {
  const auto field = object.find(name);
  if (field != object.end() && field->type() == type) return *field;
  throw SignalingError(
      "invalid_message",
      fmt::format("expected a field \"{}\" of type {}", name,
                  type == Type::number_unsigned ? "unsigned integer" : json(type).type_name()));
}

std::string read_text(const json& object, const char* name) {
  return get_field(object, name, Type::string);
}

bool read_flag(const json& object, const char* name, bool default_value) {
  return object.contains(name) ? get_field(object, name, Type::boolean).get<bool>() : default_value;
}

template <typename Integer>
Integer read_integer(const json& object, const char* name,
                     std::optional<Integer> default_value = {}) {
  if (default_value && !object.contains(name)) return *default_value;
  const uint64_t value = get_field(object, name, Type::number_unsigned);
  if (std::in_range<Integer>(value)) return value;
  throw SignalingError("invalid_message", fmt::format("{} is {}; the limit is {}", name, value,
                                                      std::numeric_limits<Integer>::max()));
}

// An absent field is empty.
std::string read_limited_text(const json& object, const char* name, size_t max_size) {
  std::string text = object.contains(name) ? read_text(object, name) : "";
  if (text.size() <= max_size) return text;
  throw SignalingError("invalid_message", fmt::format("{} has {} bytes; the limit is {}", name,
                                                      text.size(), max_size));
}

// An absent field is empty.
const json& get_list(const json& object, const char* name, size_t max_count) {
  static const json kEmptyList = json::array();
  const json& list = object.contains(name) ? get_field(object, name, Type::array) : kEmptyList;
  if (list.size() <= max_count) return list;
  throw SignalingError("invalid_message", fmt::format("{} has {} elements; the limit is {}", name,
                                                      list.size(), max_count));
}

template <typename Element>
std::set<Element> read_set(const json& object, const char* name, size_t max_count) {
  constexpr bool kIsText = std::is_same_v<Element, std::string>;
  std::set<Element> elements;
  for (const json& element : get_list(object, name, max_count)) {
    if (kIsText ? !element.is_string() : !element.is_number_unsigned() || element > UINT32_MAX) {
      throw SignalingError(
          "invalid_message",
          fmt::format("expected {} in \"{}\"", kIsText ? "strings" : "member ids", name));
    }
    elements.insert(element.get<Element>());
  }
  return elements;
}

std::vector<uint8_t> read_track_ids(const json& publication) {
  std::vector<uint8_t> track_ids;
  for (const json& element : get_list(publication, "track_ids", kMaxTracksPerMember)) {
    if (!element.is_number_unsigned() || element >= kMaxTracksPerMember) {
      throw SignalingError(
          "invalid_message",
          fmt::format("expected integers from 0 to {} in \"track_ids\"", kMaxTracksPerMember - 1));
    }
    track_ids.push_back(element.get<uint8_t>());
  }
  return track_ids;
}

SourceFilter read_source_filter(const json& message) {
  using Filter = membership::SourceFilter;
  const auto identities =
      read_set<std::string>(message, "excluded_identities", Filter::kMaxIdentityCount);
  const Filter filter{.identities = {identities.begin(), identities.end()}};
  if (filter.is_valid()) return {.identities = filter.identities};
  throw SignalingError(
      "invalid_message",
      fmt::format("excluded_identities must be valid names of at most {} bytes in total",
                  Filter::kMaxTotalSize));
}

StateRequest read_state(const json& message) {
  StateRequest state{read_integer<uint64_t>(message, "version"),
                     read_limited_text(message, "token", auth::kMaxTokenSize),
                     read_integer<uint32_t>(message, "token_version", 0),
                     read_integer<uint64_t>(message, "roster_version", 0),
                     read_limited_text(message, "metadata", kMaxMetadataBytes),
                     read_set<std::string>(message, "muted_labels", kMaxTracksPerMember),
                     read_source_filter(message)};
  for (const json& entry : get_list(message, "members", kMaxCallSize)) {
    state.members[read_integer<uint32_t>(entry, "member_id")] = {
        {read_flag(entry, "video_enabled", true),
         read_integer<uint8_t>(entry, "max_layer", UINT8_MAX),
         read_integer<uint8_t>(entry, "priority", 0)},
        read_integer<uint32_t>(entry, "received_sequence", 0),
        read_flag(entry, "thumbnail", false)};
  }
  for (const json& entry : get_list(message, "messages", kMaxMessagesPerState)) {
    state.messages.push_back({read_integer<uint32_t>(entry, "sequence"),
                              read_limited_text(entry, "text", kMaxMessageBytes),
                              read_set<uint32_t>(entry, "recipients", kMaxCallSize)});
  }
  return state;
}

JoinRequest read_join(const json& message) {
  const uint64_t page_id = read_integer<uint32_t>(message, "page_id", 0);
  return {read_text(message, "token"),
          read_integer<uint32_t>(message, "timeout_ms", UINT32_MAX) * 1ms,
          page_id << 32 | read_integer<uint32_t>(message, "join_count", 0),
          read_flag(message, "accepts_redirect", false)};
}

ResumeRequest read_resumption(const json& message) {
  return {read_text(message, "record"), read_integer<uint16_t>(message, "attempt", 1),
          read_flag(message, "handover", false), read_flag(message, "failover", false),
          /*reports_removal=*/true};
}

OfferRequest read_offer(const json& message) {
  OfferRequest request{webrtc::parse_offer(read_text(message, "sdp"))};
  request.options.accepts_duplicates = read_flag(message, "accepts_duplicates", true);
  std::set<std::string> labels;
  for (const json& entry : get_field(message, "publications", Type::array)) {
    const webrtc::MediaSection& section = request.offer.get_section(read_text(entry, "mid"));
    const Publication publication{read_text(entry, "label"), section.formats.front().codec,
                                  section.get_layer_count(), request.publications.size(),
                                  read_track_ids(entry)};
    if (!labels.insert(publication.label).second ||
        !request.publications.emplace(section.mid, publication).second) {
      throw SignalingError("invalid_message",
                           fmt::format("two publications have the mid {} or the label {:?}",
                                       section.mid, publication.label));
    }
  }
  for (const json& entry : get_field(message, "subscriptions", Type::array)) {
    const webrtc::SourceId source{read_integer<uint32_t>(entry, "member_id"),
                                  read_integer<uint8_t>(entry, "track_id")};
    if (!request.subscriptions.emplace(source, read_text(entry, "mid")).second) {
      throw SignalingError("invalid_message",
                           fmt::format("two subscriptions name track {} of member {}",
                                       source.track_id, source.member_id));
    }
    if (!read_flag(entry, "synchronized", true))
      request.options.unsynchronized_sources.insert(source);
  }
  return request;
}

json parse_message(std::string_view text, std::string& type, size_t max_element_count) {
  json message;
  try {
    message = parse_json(text, max_element_count);
  } catch (const std::length_error&) {
    throw SignalingError("invalid_message",
                         fmt::format("expected join or resume first, of at most {} JSON elements",
                                     max_element_count));
  }
  if (!message.is_object()) throw SignalingError("invalid_message", "expected a JSON object");
  type = read_text(message, "type");
  return message;
}

DataRequest read_data(const json& message) {
  DataRequest request;
  for (const json& entry : get_list(message, "messages", kMaxMessagesPerDataRequest)) {
    const std::set<std::string> recipients =
        read_set<std::string>(entry, "recipients", kMaxDataRecipientCount);
    const std::set<std::string> expected = read_set<std::string>(entry, "expected", kMaxCallSize);
    OutgoingData& data = request.messages.emplace_back(
        OutgoingData{{read_integer<uint64_t>(entry, "id", 0),
                      read_integer<uint32_t>(entry, "last_member_id", UINT32_MAX),
                      {expected.begin(), expected.end()}}});
    data.options = {read_limited_text(entry, "topic", kMaxDataTopicBytes),
                    {recipients.begin(), recipients.end()},
                    data.origin.id != 0};
    data.is_repeated = read_flag(entry, "repeated", false);
    if (!absl::Base64Unescape(read_text(entry, "payload"), &data.payload))
      throw SignalingError("invalid_message", "expected a field \"payload\" in base64");
  }
  for (const json& entry : get_list(message, "confirmations", kMaxMessagesPerDataRequest)) {
    request.confirmations.push_back({read_integer<uint32_t>(entry, "member_id"),
                                     read_integer<uint64_t>(entry, "id"),
                                     read_integer<uint64_t>(entry, "missing_id", 0)});
  }
  return request;
}

ProfileRequest read_profile(const json& message) {
  ProfileUpdate update;
  if (message.contains("name")) update.name = read_text(message, "name");
  if (message.contains("metadata")) update.metadata = read_text(message, "metadata");
  const json& attributes = get_field(message, "attributes", Type::object);
  for (const auto& [key, value] : attributes.items()) {
    if (!value.is_string())
      throw SignalingError("invalid_message", "expected strings in \"attributes\"");
    update.attributes[key] = value;
  }
  return {std::move(update)};
}

Request read_request(json message, const std::string& type) {
  if (type == "join") return read_join(message);
  if (type == "join_confirmation") return JoinConfirmationRequest{};
  if (type == "cancel_join") return CancelJoinRequest{read_join(message)};
  if (type == "probe")
    return ProbeRequest{read_text(message, "record"), read_flag(message, "reads_roster", false)};
  if (type == "standby") {
    return StandbyRequest{read_text(message, "record"), read_flag(message, "urgent", false),
                          message.contains("active_site") ? read_text(message, "active_site") : "",
                          read_flag(message, "failover", false)};
  }
  if (type == "resume") return read_resumption(message);
  if (type == "hand_over") return HandoverRequest{};
  if (type == "offer") {
    return OfferMessage{
        [fields = std::make_shared<json>(std::move(message))] { return read_offer(*fields); }};
  }
  if (type == "answer_applied") return AnswerAppliedRequest{};
  if (type == "state") return read_state(message);
  if (type == "data") return read_data(message);
  if (type == "update_profile") return read_profile(message);
  if (type == "heartbeat") return HeartbeatRequest{read_flag(message, "quiet", false)};
  if (type == "leave")
    return message.contains("record") ? LeaveRequest{read_resumption(message)} : LeaveRequest{};
  throw SignalingError("invalid_message", fmt::format("unknown type {:?}", type));
}

}  // namespace

Request parse_request(std::string_view text, std::string& type) {
  return read_request(parse_message(text, type, SIZE_MAX), type);
}

Request parse_unauthorized_request(std::string_view text, std::string& type) {
  json message = parse_message(text, type, kMaxUnauthorizedElementCount);
  if (type == "offer" || type == "state" || type == "data")
    throw SignalingError("invalid_message", "expected join or resume first");
  return read_request(std::move(message), type);
}

bool concerns_pending_join(std::string_view text) {
  if (text.size() > kMaxCancellationBytes) return false;
  const json message = parse_json(text, SIZE_MAX);
  return message.contains("type") &&
         (message["type"] == "leave" || message["type"] == "join_confirmation");
}

}  // namespace listcast::gateway
