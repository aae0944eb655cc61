#include "lab/timeline/traffic_view.h"

#include <set>

#include "lab/load/media_source.h"

namespace listcast::lab {

RecentTraffic PredictedTraffic::get_recent_traffic() const {
  RecentTraffic traffic{std::vector<uint64_t>(layout_.nodes.size())};
  for (uint32_t call = 0; call < population_.calls.size(); ++call) {
    const std::vector<uint32_t>& members = population_.calls[call].members;
    for (const uint32_t sender : members) {
      const size_t profile = population_.get_workload().get_participants()[sender].media_profile;
      const auto packet_count =
          static_cast<uint64_t>(2 * estimate_packet_rate(scenario_.media[profile]));
      if (packet_count == 0) continue;
      const EndpointIndex ingress = predict_relay(sender, call);
      std::set<EndpointIndex> reached_relays{ingress};
      for (const uint32_t member : members) {
        const EndpointIndex relay = predict_relay(member, call);
        traffic.node_loads[relay] += packet_count;
        if (reached_relays.insert(relay).second)
          traffic.link_loads[{ingress, relay}] += packet_count;
      }
    }
  }
  return traffic;
}

std::optional<EndpointIndex> PredictedTraffic::find_primary_relay(uint32_t participant) const {
  const std::optional<uint32_t> call = population_.participants[participant].call;
  if (!call) return {};
  return predict_relay(participant, *call);
}

EndpointIndex PredictedTraffic::predict_relay(uint32_t participant, uint32_t call) const {
  const Workload& workload = population_.get_workload();
  const uint64_t call_hash = topology::hash_call_name(workload.get_calls()[call].name);
  const size_t site = workload.get_participants()[participant].site;
  return to_integer(topology_.rank_relays(site, call_hash).front()) - 1;
}

}  // namespace listcast::lab
