#pragma once

#include <nlohmann/json_fwd.hpp>

#include "monitor/cluster_access.h"

namespace listcast::monitor {

// Reads the call's roster from the directory, and its flows' latest paths from the members' relays.
// Returns {call, flows, relay_errors}. Throws admin::HttpError if the roster cannot be read.
nlohmann::json trace_call(const ClusterAccess& access, const std::string& call_name);

}  // namespace listcast::monitor
