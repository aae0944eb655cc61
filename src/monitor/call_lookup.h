#pragma once

#include <nlohmann/json_fwd.hpp>

#include "monitor/cluster_access.h"

namespace listcast::monitor {

// Returns the directory's roster of a running call. Throws admin::HttpError: 404 for any other
// name, with the code "call_ended" if the directory still remembers it, or 503 if no replica can
// tell.
nlohmann::json fetch_roster(const ClusterAccess& access, const std::string& call_name);

}  // namespace listcast::monitor
