#include "backend/json_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "http/message.h"
#include "telemetry/published_verdict.h"

namespace listcast::backend {

using nlohmann::json;

namespace {

// Returns the fields of `object` for the end of another object's.
std::string serialize_further_fields(const json& object) {
  if (object.empty()) return "";
  const std::string text = http::serialize_json(object);
  return "," + text.substr(1, text.size() - 2);
}

// The next three omit what has its default value.
json format_further_grants(const Grants& grants) {
  json fields;
  if (grants.publish_sources != kAllSources)
    fields["publish_sources"] = auth::list_source_names(grants.publish_sources);
  if (grants.data_override) fields["publish_data"] = *grants.data_override;
  if (grants.can_update_profile) fields["update_profile"] = true;
  if (grants.is_hidden) fields["hidden"] = true;
  return fields;
}

json format_room_state(const membership::Member& member) {
  json fields;
  if (!member.profile.name.empty()) fields["name"] = member.profile.name;
  if (!member.profile.metadata.empty()) fields["metadata"] = member.profile.metadata;
  if (!member.profile.attributes.empty()) fields["attributes"] = member.profile.attributes;
  if (member.muted_sources != 0) fields["muted"] = auth::list_source_names(member.muted_sources);
  return fields;
}

json format_settings(const membership::CallSettings& settings) {
  json fields;
  if (!settings.metadata.empty()) fields["metadata"] = settings.metadata;
  if (settings.max_member_count != 0) fields["max_members"] = settings.max_member_count;
  if (!settings.is_created()) return fields;
  fields["empty_timeout_s"] = settings.empty_timeout_s;
  fields["departure_timeout_s"] = settings.departure_timeout_s;
  return fields;
}

}  // namespace

std::string serialize_roster(const membership::Roster& roster) {
  std::vector<std::string> members;
  for (const membership::Member& member : roster.members) {
    std::vector<uint16_t> relays;
    for (const RelayId relay : member.locators.relays) {
      if (relay != kNoRelay) relays.push_back(to_integer(relay));
    }
    const bool is_include = member.filter.mode == membership::SourceFilter::Mode::kInclude;
    members.push_back(fmt::format(
        R"({{"id":{},"identity":{},"relays":[{}],)"
        R"("grants":{{"publish":{},"subscribe":{},"share_address":{}{}}},)"
        R"("filter":{{"mode":"{}","identities":{}}}{}}})",
        to_integer(member.id), http::serialize_json(member.identity), fmt::join(relays, ","),
        member.grants.can_publish, member.grants.can_subscribe, member.grants.can_share_address,
        serialize_further_fields(format_further_grants(member.grants)),
        is_include ? "include" : "exclude", http::serialize_json(member.filter.identities),
        serialize_further_fields(format_room_state(member))));
  }
  return fmt::format(R"({{"name":{},"call_id":"{}","version":{},"members":[{}]{}}})",
                     http::serialize_json(roster.call_name),
                     telemetry::format_call_id(roster.call_id), roster.version,
                     fmt::join(members, ","),
                     serialize_further_fields(format_settings(roster.settings)));
}

json format_roster(const membership::Roster& roster) {
  return json::parse(serialize_roster(roster));
}

std::string format_event_id(const directory::CallEvent& event) {
  std::string id = fmt::format("{}-{}", telemetry::format_call_id(event.call_id), event.sequence);
  if (event.id_suffix != 0) id += fmt::format("-{:08x}", event.id_suffix);
  return id;
}

json format_event(const directory::CallEvent& event) {
  using Type = directory::CallEvent::Type;
  constexpr std::array kTypeNames = {"member.joined", "member.left", "call.ended", "call.created"};
  // These never repeat the type of an event that was sent before a restore.
  constexpr std::array kLostTypeNames = {"member.joined", "member.lost", "call.lost",
                                         "call.created"};
  const std::string call_id = telemetry::format_call_id(event.call_id);
  json result = {
      {"id", format_event_id(event)},
      {"type", (event.earliest_end_ms ? kLostTypeNames : kTypeNames).at(to_integer(event.type))},
      {"call", event.call_name},
      {"call_id", call_id},
      {"sequence", event.sequence},
      {"time_ms", event.time_ms}};
  if (event.type == Type::kCallCreated) return result;
  if (event.type != Type::kCallEnded) {
    result["member_id"] = to_integer(event.member_id);
    result["identity"] = event.identity;
  }
  if (event.type != Type::kMemberJoined) {
    result["reason"] = to_string(event.reason);
    result["duration_ms"] = nullptr;
  }
  if (event.start_ms) {
    const int64_t end_ms = std::min(event.earliest_end_ms.value_or(event.time_ms), event.time_ms);
    result["duration_ms"] = std::max<int64_t>(end_ms - *event.start_ms, 0);
    if (event.earliest_start_ms || event.earliest_end_ms)
      result["max_duration_ms"] = event.time_ms - event.earliest_start_ms.value_or(*event.start_ms);
  }
  return result;
}

}  // namespace listcast::backend
