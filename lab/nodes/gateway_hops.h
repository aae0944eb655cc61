#pragma once

#include <nlohmann/json.hpp>

#include "telemetry/published_verdict.h"

namespace listcast::lab {

// Returns a `hop` of the operator API with any gateway in the position of a relay, as the history
// has it.
inline nlohmann::json convert_gateway_hop(nlohmann::json hop) {
  if (hop.contains("gateway")) hop["relay"] = hop["gateway"];
  if (hop.at("type") == "gateway") hop["type"] = "relay";
  if (hop.at("type") == "gateway_link") hop["type"] = "relay_link";
  return hop;
}

// Parses a response of GET /v1/verdicts, with the hops of convert_gateway_hop.
inline std::vector<telemetry::PublishedVerdict> convert_verdicts(nlohmann::json response) {
  for (nlohmann::json& verdict : response.at("verdicts")) {
    verdict["hop"] = convert_gateway_hop(verdict.at("hop"));
  }
  return telemetry::parse_verdicts(response);
}

}  // namespace listcast::lab
