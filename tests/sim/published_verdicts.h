#pragma once

#include <nlohmann/json.hpp>

#include "lab/nodes/gateway_hops.h"
#include "telemetry/api_format.h"

namespace listcast::sim {

// Returns `verdicts` as the lab gets them from a node's GET /v1/verdicts.
inline std::vector<telemetry::PublishedVerdict> publish_verdicts(
    const telemetry::ApiFormat& format, const std::vector<telemetry::Verdict>& verdicts) {
  auto events = nlohmann::json::array();
  for (const telemetry::Verdict& verdict : verdicts) events.push_back(format.format_event(verdict));
  return lab::convert_verdicts({{"verdicts", std::move(events)}});
}

}  // namespace listcast::sim
