// Rosters and events as the HTTP APIs and the webhook show them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "directory/replica.h"

namespace listcast::backend {

// Writes the text directly, because building JSON values took most of a large list's time.
std::string serialize_roster(const membership::Roster& roster);
nlohmann::json format_roster(const membership::Roster& roster);
std::string format_event_id(const directory::CallEvent& event);
nlohmann::json format_event(const directory::CallEvent& event);

}  // namespace listcast::backend
