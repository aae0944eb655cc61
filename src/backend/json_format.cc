#include "backend/json_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "http/message.h"
#include "telemetry/published_verdict.h"

namespace listcast::backend {

using nlohmann::json;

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
        R"("grants":{{"publish":{},"subscribe":{},"share_address":{}}},)"
        R"("filter":{{"mode":"{}","identities":{}}}}})",
        to_integer(member.id), http::serialize_json(member.identity), fmt::join(relays, ","),
        member.grants.can_publish, member.grants.can_subscribe, member.grants.can_share_address,
        is_include ? "include" : "exclude", http::serialize_json(member.filter.identities)));
  }
  return fmt::format(R"({{"name":{},"call_id":"{}","version":{},"members":[{}]}})",
                     http::serialize_json(roster.call_name),
                     telemetry::format_call_id(roster.call_id), roster.version,
                     fmt::join(members, ","));
}

json format_roster(const membership::Roster& roster) {
  return json::parse(serialize_roster(roster));
}

json format_event(const directory::CallEvent& event) {
  using Type = directory::CallEvent::Type;
  constexpr std::array kTypeNames = {"member.joined", "member.left", "call.ended", "call.created"};
  // These never repeat the type of an event that was sent before a restore.
  constexpr std::array kLostTypeNames = {"member.joined", "member.lost", "call.lost",
                                         "call.created"};
  const std::string call_id = telemetry::format_call_id(event.call_id);
  std::string id = fmt::format("{}-{}", call_id, event.sequence);
  if (event.id_suffix != 0) id += fmt::format("-{:08x}", event.id_suffix);
  json result = {
      {"id", id},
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
