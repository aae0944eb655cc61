#pragma once

#include "admin/http.h"
#include "cli/common_options.h"

namespace listcast::cli {

// Returns the answer of the first monitor in the cluster file that gives one, or of the monitor
// `monitor_name` unless that is empty. Throws admin::HttpError or CommandError.
nlohmann::json query_monitor(const CommonOptions& options, const std::string& monitor_name,
                             const std::string& path, const admin::QueryParameters& query = {});

}  // namespace listcast::cli
