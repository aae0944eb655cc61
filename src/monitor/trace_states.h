// The states of a call's members, and of each stream at each of them, in a trace.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "monitor/member_names.h"

namespace listcast::monitor {

// Spans the interval between two audio probes.
inline constexpr double kMaxCurrentAgeSeconds = 2.5;

// What the relays and gateways have answered about one call, apart from its flows.
struct CallObservations {
  // The `attachments` and `streams` of the relays' GET /v1/traces.
  nlohmann::json attachments = nlohmann::json::array();
  nlohmann::json streams = nlohmann::json::array();
  // The members with a relay that has not listed its attachments.
  std::set<uint32_t> unobserved_members;
  // The members whose browser does not answer its gateway.
  std::set<uint32_t> silent_browsers;
};

// Whether one of the member's attachments works.
bool is_member_heard(const CallObservations& observations, uint32_t member);

// Adds `members` and `streams` to `trace` (docs/monitoring.md). Marks the flows of unreachable
// members, and removes those that no longer describe their stream.
void add_trace_states(const CallObservations& observations, const IdentityMap& identities,
                      nlohmann::json& trace);

}  // namespace listcast::monitor
