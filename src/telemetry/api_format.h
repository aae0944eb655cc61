#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "telemetry/former_relays.h"
#include "telemetry/snapshot.h"
#include "topology/topology.h"

namespace listcast::telemetry {

// The limits of a node's GET /v1/verdicts and /v1/events.
inline constexpr uint64_t kMaxEpisodeCount = 10'000;
inline constexpr Duration kMaxEventAge = 24h;

// The `type` of a `degraded` event's hop if no counter explains the loss. Its `relay` is then the
// one to which the receiver has reported.
inline constexpr auto kUnknownHopType = "unknown";

// Rounds to thousandths of a percent.
double to_percent(double ratio);

// Returns seconds since the Unix epoch, rounded to milliseconds.
double to_unix_seconds(WallTime time);

// Returns {sent, received, lost, loss_percent}.
nlohmann::json format_loss_count(const LossCount& count);

nlohmann::json format_call_ids(const CallSet& calls);

nlohmann::json format_ingress_streams(const std::vector<IngressStream>& streams);
nlohmann::json format_attachments(const std::vector<AttachmentState>& attachments);

// Returns the link between `gateway` and the relay of `home_link`, in the same direction.
nlohmann::json make_gateway_link(const nlohmann::json& home_link, const std::string& gateway);

// Writes snapshots in the JSON shapes of docs/monitoring-api.md.
class ApiFormat {
 public:
  // `now` and `wall_time` are the same moment on the two clocks. With `gateway_name`, that gateway
  // takes the place of the relay in every hop.
  ApiFormat(const topology::Topology& topology, TimePoint now, WallTime wall_time,
            std::string gateway_name = {}, FormerRelays former_relays = {})
      : topology_(topology),
        now_(now),
        wall_time_(wall_time),
        gateway_name_(std::move(gateway_name)),
        former_relays_(std::move(former_relays)) {}

  // Returns the name that `relay` had at `time`, or its id if it was not in the cluster file.
  std::string get_relay_name(RelayId relay, TimePoint time = kNever) const;

  nlohmann::json format_event(const Verdict& verdict) const;
  nlohmann::json format_event(const Degradation& degradation) const;
  nlohmann::json format_event(const Failover& failover) const;
  nlohmann::json format_measurement(const HopMeasurement& measurement) const;
  nlohmann::json format_trace(const Trace& trace) const;
  nlohmann::json format_link(const LinkSnapshot& link) const;

 private:
  nlohmann::json format_hop(const PathHop& hop, TimePoint time = kNever) const;
  template <typename Key, typename Detail>
  nlohmann::json format_episode(std::string_view kind, const Episode<Key, Detail>& episode,
                                const PathHop& hop, TimePoint hop_time, const CallSet& calls) const;

  const topology::Topology& topology_;
  TimePoint now_;
  WallTime wall_time_;
  std::string gateway_name_;
  FormerRelays former_relays_;
};

}  // namespace listcast::telemetry
