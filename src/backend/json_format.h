// Rosters and events as the HTTP APIs and the webhook show them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "directory/replica.h"

namespace listcast::backend {

nlohmann::json format_roster(const membership::Roster& roster);
nlohmann::json format_event(const directory::CallEvent& event);

}  // namespace listcast::backend
