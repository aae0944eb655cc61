#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "telemetry/snapshot.h"
#include "topology/topology.h"

namespace listcast::telemetry {

// Returns seconds since the Unix epoch, rounded to milliseconds.
double to_unix_seconds(WallTime time);

// Returns {sent, received, lost, loss_percent}.
nlohmann::json format_loss_count(const LossCount& count);

// Writes snapshots in the JSON shapes of docs/monitoring.md.
class ApiFormat {
 public:
  // `now` and `wall_time` are the same moment on the two clocks.
  ApiFormat(const topology::Topology& topology, TimePoint now, WallTime wall_time)
      : topology_(topology), now_(now), wall_time_(wall_time) {}

  // A relay that has left the cluster file is named by its id.
  std::string get_relay_name(RelayId relay) const;

  nlohmann::json format_event(const Verdict& verdict) const;
  nlohmann::json format_event(const Degradation& degradation) const;
  nlohmann::json format_event(const Failover& failover) const;
  nlohmann::json format_trace(const Trace& trace) const;
  nlohmann::json format_link(const LinkSnapshot& link) const;

 private:
  nlohmann::json format_hop(const PathHop& hop) const;
  template <typename Key, typename Detail>
  nlohmann::json format_episode(std::string_view kind, const Episode<Key, Detail>& episode,
                                const PathHop& hop, const CallSet& calls) const;

  const topology::Topology& topology_;
  TimePoint now_;
  WallTime wall_time_;
};

}  // namespace listcast::telemetry
