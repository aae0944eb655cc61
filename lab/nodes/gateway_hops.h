#pragma once

#include <nlohmann/json.hpp>

namespace listcast::lab {

// Returns a `hop` of the operator API with any gateway in the position of a relay, as the history
// has it.
inline nlohmann::json convert_gateway_hop(nlohmann::json hop) {
  if (hop.contains("gateway")) hop["relay"] = hop["gateway"];
  if (hop.at("type") == "gateway") hop["type"] = "relay";
  if (hop.at("type") == "gateway_link") hop["type"] = "relay_link";
  return hop;
}

}  // namespace listcast::lab
