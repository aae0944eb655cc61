#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "admin/http.h"
#include "cli/common_options.h"

namespace listcast::cli {

struct MonitorResponse {
  nlohmann::json body;
  double received_at = 0;  // Unix seconds
};

struct MonitorResponses {
  std::vector<MonitorResponse> responses;
  // A line break and a line for each monitor that has failed, other than with status 404.
  std::string failures;
};

// Returns at least one answer, up to the first that `is_sufficient`, in the order of the cluster
// file, or only that of the monitor `monitor_name` unless that is empty. Throws admin::HttpError or
// CommandError. `answer_timeout` is for a request that makes the monitor wait for other nodes.
MonitorResponses query_monitors(const CommonOptions& options, const cluster::ClusterConfig& config,
                                const std::string& monitor_name, const std::string& path,
                                const admin::QueryParameters& query,
                                const std::function<bool(const nlohmann::json&)>& is_sufficient,
                                std::optional<std::chrono::milliseconds> answer_timeout = {});

// Throws a monitor's `error` about an unknown name, which one of the `failures` may know.
[[noreturn]] void throw_name_error(const admin::HttpError& error, const std::string& failures);

}  // namespace listcast::cli
