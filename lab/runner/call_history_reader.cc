#include "lab/runner/call_history_reader.h"

#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "lab/load/identity.h"
#include "lab/nodes/gateway_hops.h"
#include "lab/runner/verdict_poller.h"
#include "telemetry/api_format.h"

namespace listcast::lab {
namespace {

using nlohmann::json;

history::HistoryRow parse_row(uint32_t call, const json& event,
                              const ParticipantAddresses& addresses) {
  const auto parse_time = [&](const char* key) {
    return to_event_time(io::read_clock() +
                         (WallTime(from_seconds(event.at(key))) - io::read_wall_clock()));
  };
  const json hop = convert_gateway_hop(event.at("hop"));
  history::HistoryRow row{parse_time("last_seen_at"),
                          parse_time("started_at"),
                          call,
                          event.at("kind"),
                          to_hop(telemetry::parse_hop(hop), addresses),
                          event.value(json::json_pointer("/evidence/lost"), uint64_t{0})};
  // A degraded flow's home link has no address.
  if (row.hop.participant == kUnknownParticipant) {
    row.hop.participant = parse_identity(hop.value("identity", ""));
  }
  return row;
}

}  // namespace

void record_call_histories(const Scenario& scenario, const Workload& workload,
                           const Cluster& cluster, const ParticipantAddresses& addresses,
                           EventRecorder& events) {
  if (std::ranges::none_of(scenario.expect, needs_call_histories)) return;
  for (const PlannedCall& call : workload.get_calls()) {
    const std::optional<std::string> body = cluster.fetch_call_history(call.name);
    if (!body) return;
    events.record_event(history::HistoryRead{call.index});
    for (const json& event : json::parse(*body).value("events", json::array())) {
      // Such a row names no hop whose drops could be checked.
      const json& type = event.at("hop").at("type");
      if (type == telemetry::kUnknownHopType || type == "directory") continue;
      events.record_event(parse_row(call.index, event, addresses));
    }
  }
}

}  // namespace listcast::lab
