#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "admin/http.h"
#include "cluster/cluster_config.h"

namespace listcast::cli {

struct CallRequest {
  std::string call_name;
  admin::Method method = admin::Method::kGet;
  // Empty: /v1/calls/<call_name>.
  std::string path;
  admin::QueryParameters query;
};

// Sends `request` to a directory replica of the call that is able to serve it, and returns the
// response. Throws admin::HttpError or CommandError.
nlohmann::json send_call_request(const cluster::ClusterConfig& config, const std::string& token,
                                 const CallRequest& request);

}  // namespace listcast::cli
