#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "monitor/cluster_access.h"

namespace listcast::monitor {

struct TraceOptions {
  // The identities of the only members whose flows matter.
  std::optional<std::string> sender;
  std::optional<std::string> receiver;
  // Selects the relays and gateways to ask if the roster's relays lack a current flow to a
  // receiver.
  std::function<bool(const std::string& node_name, CallId)> may_carry_call =
      [](const std::string&, CallId) { return true; };
};

// Reads the call's roster from the directory, and its flows' latest paths from the relays.
// Returns the response to GET /v1/traces. Throws admin::HttpError if the roster cannot be read.
nlohmann::json trace_call(const ClusterAccess& access, const std::string& call_name,
                          const TraceOptions& options);

}  // namespace listcast::monitor
