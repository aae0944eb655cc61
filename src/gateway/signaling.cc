#include "gateway/signaling.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/token.h"

namespace listcast::gateway {
namespace {

using nlohmann::json;
using Type = json::value_t;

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

std::string read_identity(const json& object) {
  std::string identity = read_text(object, "identity");
  if (auth::is_valid_name(identity)) return identity;
  throw SignalingError(
      "invalid_message",
      fmt::format("identity must be 1 to {} bytes without control characters", auth::kMaxNameSize));
}

OfferRequest read_offer(const json& message) {
  OfferRequest request{webrtc::parse_offer(read_text(message, "sdp"))};
  std::set<std::string> labels;
  for (const json& entry : get_field(message, "publications", Type::array)) {
    const webrtc::MediaSection& section = request.offer.get_section(read_text(entry, "mid"));
    const Publication publication{read_text(entry, "label"), read_flag(entry, "muted", false),
                                  section.formats.front().codec, section.get_layer_count()};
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
  }
  return request;
}

}  // namespace

Request parse_request(std::string_view text, std::string& type) {
  const json message = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!message.is_object()) throw SignalingError("invalid_message", "expected a JSON object");
  type = read_text(message, "type");
  if (type == "join") return JoinRequest{read_text(message, "token")};
  if (type == "standby") return StandbyRequest{read_text(message, "record")};
  if (type == "resume")
    return ResumeRequest{read_text(message, "record"),
                         read_integer<uint16_t>(message, "attempt", 1)};
  if (type == "offer") return read_offer(message);
  if (type == "mute")
    return MuteRequest{read_text(message, "label"), read_flag(message, "muted", true)};
  if (type == "leave_sender") return SenderRequest{read_identity(message), false};
  if (type == "join_sender") return SenderRequest{read_identity(message), true};
  if (type == "video_preference") {
    return PreferenceRequest{read_identity(message),
                             {read_flag(message, "enabled", true),
                              read_integer<uint8_t>(message, "max_layer", UINT8_MAX),
                              read_integer<uint8_t>(message, "priority", 0)}};
  }
  if (type == "message") return MessageRequest{read_text(message, "text")};
  if (type == "refresh_token") return RefreshRequest{read_text(message, "token")};
  if (type == "leave") return LeaveRequest{};
  throw SignalingError("invalid_message", fmt::format("unknown type {:?}", type));
}

}  // namespace listcast::gateway
