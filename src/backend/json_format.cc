#include "backend/json_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "telemetry/published_verdict.h"

namespace listcast::backend {

using nlohmann::json;

json format_roster(const membership::Roster& roster) {
  json members = json::array();
  for (const membership::Member& member : roster.members) {
    json relays = json::array();
    for (const RelayId relay : member.locators.relays) {
      if (relay != kNoRelay) relays.push_back(to_integer(relay));
    }
    const bool is_include = member.filter.mode == membership::SourceFilter::Mode::kInclude;
    members.push_back({{"id", to_integer(member.id)},
                       {"identity", member.identity},
                       {"relays", relays},
                       {"grants",
                        {{"publish", member.grants.can_publish},
                         {"subscribe", member.grants.can_subscribe},
                         {"share_address", member.grants.can_share_address}}},
                       {"filter",
                        {{"mode", is_include ? "include" : "exclude"},
                         {"identities", member.filter.identities}}}});
  }
  return {{"name", roster.call_name},
          {"call_id", telemetry::format_call_id(roster.call_id)},
          {"version", roster.version},
          {"members", members}};
}

json format_event(const directory::CallEvent& event) {
  using Type = directory::CallEvent::Type;
  constexpr std::array kTypeNames = {"member.joined", "member.left", "call.ended"};
  const std::string call_id = telemetry::format_call_id(event.call_id);
  json result = {{"id", fmt::format("{}-{}", call_id, event.sequence)},
                 {"type", kTypeNames.at(to_integer(event.type))},
                 {"call", event.call_name},
                 {"call_id", call_id},
                 {"sequence", event.sequence},
                 {"time_ms", event.time_ms}};
  if (event.type != Type::kCallEnded) {
    result["member_id"] = to_integer(event.member_id);
    result["identity"] = event.identity;
  }
  if (event.type != Type::kMemberJoined) {
    result["reason"] = to_string(event.reason);
    result["duration_ms"] = event.start_ms ? json(event.time_ms - *event.start_ms) : json();
  }
  return result;
}

}  // namespace listcast::backend
