#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace listcast::monitor {

// Returns what stays the same across the reports of one episode.
inline std::string make_event_key(const nlohmann::json& event) {
  using nlohmann::json;
  const std::string kind = event.at("kind");
  if (event.contains("flow")) {
    return json({kind, event["flow"].at("call_id"), event["flow"].at("receiver")}).dump();
  }
  json hop = event.at("hop");
  hop.erase("address");
  if (kind != "failover") return json({kind, hop}).dump();
  return json({kind, hop, event.at("backup_relay"), event.at("calls")}).dump();
}

}  // namespace listcast::monitor
