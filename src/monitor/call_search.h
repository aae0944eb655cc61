// The monitor's lists of calls. Both take the parameter `search`, which a name has to contain,
// whatever its case and without the spaces around it. They throw admin::HttpError.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "monitor/cluster_access.h"
#include "monitor/history_store.h"

namespace listcast::monitor {

// Returns the response to GET /v1/calls.
nlohmann::json list_running_calls(const ClusterAccess& access, const admin::HttpRequest& request);

// Returns the response to GET /v1/recorded-calls.
nlohmann::json list_recorded_calls(const ClusterAccess& access, const HistoryStore& history,
                                   const admin::HttpRequest& request);

// Returns the latest few recorded names that contain `search`.
std::vector<std::string> suggest_call_names(const HistoryStore& history, const std::string& search);

}  // namespace listcast::monitor
