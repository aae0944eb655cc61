#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace listcast::monitor {

// The `error` of an outage that only neighbors have seen.
inline constexpr auto kInferredOutageError = "its neighbors lost it";

// The `kind` of a period in which the directory refused the joins of the event's `shards`.
inline constexpr auto kDirectoryOutageKind = "joins_refused";

// A monitor whose rounds of storing events are further apart has been paused.
inline constexpr double kMaxRoundIntervalSeconds = 5;
// An event reaches a node's API at most this long after its end.
inline constexpr double kReportDelaySeconds = 3;

// The fields of an event on its way to the history, which stores none.
// The name of the node whose poll gave the event.
inline constexpr auto kReporterField = "reporter";
// The node drained, or only the monitor lost it, so its outage has no calls and caused no failover.
inline constexpr auto kRefutedField = "is_refuted";
// The refuted outage contains a shorter failure, whose failovers stay.
inline constexpr auto kHasNestedFailureField = "has_nested_failure";

// A stored field: the outage lies within one of only the monitor's path, but has its own row.
inline constexpr auto kNestedField = "nested";

// A stored field of a failover: whether its relay has failed. An outage has only the last two
// values.
inline constexpr auto kFailureField = "failure";
inline constexpr auto kConfirmedFailure = "confirmed";
// Only clients have lost the relay, or only the monitor until the relay was removed.
inline constexpr auto kUnconfirmedFailure = "unconfirmed";
inline constexpr auto kRefutedFailure = "refuted";

// By node name: the Unix time before which every event that ended has been decided.
using ReadPositions = std::map<std::string, double>;

inline bool is_link_silence(const nlohmann::json& event) {
  return event.at("kind") == "unreachable" && event.at("hop").at("type") == "relay_link";
}

// Returns what stays the same across the reports of one episode.
inline std::string make_event_key(const nlohmann::json& event) {
  using nlohmann::json;
  const std::string kind = event.at("kind");
  if (event.contains("flow")) {
    json key = {kind, event["flow"].at("call_id"), event["flow"].at("receiver")};
    if (event.contains("report")) key.push_back(event["report"].at("episode"));
    return key.dump();
  }
  if (kind == kDirectoryOutageKind) return json({kind, event.at("shards")}).dump();
  json hop = event.at("hop");
  hop.erase("address");
  if (event.contains(kNestedField)) return json({kind, hop, kNestedField}).dump();
  if (kind != "failover") return json({kind, hop}).dump();
  return json({kind, hop, event.at("backup_relay"), event.at("calls")}).dump();
}

}  // namespace listcast::monitor
