#include "lab/timeline/traffic_view.h"

#include <set>

#include "lab/load/media_source.h"

namespace listcast::lab {

Prediction PredictedTraffic::predict_load() const {
  Prediction prediction{std::vector<PredictedLoad>(layout_.relay_count)};
  for (uint32_t call = 0; call < population_.calls.size(); ++call) {
    const std::vector<uint32_t>& members = population_.calls[call].members;
    const auto get_profile = [&](uint32_t member) -> const MediaProfile& {
      return scenario_.media[population_.get_workload().get_participants()[member].media_profile];
    };
    // Placing 40,000 calls takes half a second, which would delay a step of the timeline.
    if (std::ranges::none_of(members, [&](uint32_t member) {
          return estimate_packet_rate(get_profile(member)) > 0;
        })) {
      continue;
    }
    std::vector<EndpointIndex> relays;
    relays.reserve(members.size());
    std::vector<std::optional<EndpointIndex>> gateways;
    for (const uint32_t member : members) {
      relays.push_back(predict_relay(member, call));
      gateways.push_back(predict_gateway(member));
    }
    for (size_t sender = 0; sender < members.size(); ++sender) {
      const MediaProfile& profile = get_profile(members[sender]);
      const double packet_rate = estimate_packet_rate(profile);
      const double byte_rate = get_byte_rate(profile);
      PredictedLoad& ingress = prediction.relays[relays[sender]];
      ++ingress.participant_count;
      ingress.received_pps += packet_rate;
      if (const auto& gateway = gateways[sender])
        prediction.link_pps[{*gateway, relays[sender]}] += packet_rate;
      std::set<EndpointIndex> reached_relays{relays[sender]};
      for (size_t receiver = 0; receiver < members.size() && packet_rate > 0; ++receiver) {
        if (receiver == sender) continue;
        PredictedLoad& egress = prediction.relays[relays[receiver]];
        egress.delivered_pps += packet_rate;
        egress.sent_bytes_per_second += byte_rate;
        if (const auto& gateway = gateways[receiver])
          prediction.link_pps[{relays[receiver], *gateway}] += packet_rate;
        if (!reached_relays.insert(relays[receiver]).second) continue;
        ingress.forwarded_pps += packet_rate;
        ingress.sent_bytes_per_second += byte_rate;
        egress.received_pps += packet_rate;
        prediction.link_pps[{relays[sender], relays[receiver]}] += packet_rate;
      }
    }
  }
  return prediction;
}

RecentTraffic PredictedTraffic::get_recent_traffic() const {
  const Prediction prediction = predict_load();
  RecentTraffic traffic{std::vector<uint64_t>(layout_.nodes.size())};
  for (EndpointIndex relay = 0; relay < layout_.relay_count; ++relay) {
    const PredictedLoad& load = prediction.relays[relay];
    traffic.node_loads[relay] = 2 * (load.received_pps + load.delivered_pps);
  }
  for (const auto& [link, rate] : prediction.link_pps) {
    traffic.link_loads[link] = 2 * rate;
    // Gateways follow the relays in the layout.
    const EndpointIndex server = std::max(link.first, link.second);
    if (server >= layout_.relay_count) traffic.node_loads[server] += 2 * rate;
  }
  return traffic;
}

std::optional<EndpointIndex> PredictedTraffic::find_attachment(uint32_t participant) const {
  const std::optional<uint32_t> call = population_.participants[participant].call;
  if (!call) return {};
  return predict_gateway(participant).value_or(predict_relay(participant, *call));
}

std::optional<EndpointIndex> PredictedTraffic::predict_gateway(uint32_t participant) const {
  const PlannedParticipant& plan = population_.get_workload().get_participants()[participant];
  if (!plan.uses_webrtc) return {};
  return layout_.rank_gateways(plan).front();
}

EndpointIndex PredictedTraffic::predict_relay(uint32_t participant, uint32_t call) const {
  const Workload& workload = population_.get_workload();
  const uint64_t call_hash = topology::hash_call_name(workload.get_calls()[call].name);
  const std::optional<EndpointIndex> gateway = predict_gateway(participant);
  const size_t site =
      gateway ? layout_.nodes[*gateway].site : workload.get_participants()[participant].site;
  return to_integer(topology_.rank_relays(site, call_hash).front()) - 1;
}

}  // namespace listcast::lab
