#include "lab/timeline/link_rules.h"

namespace listcast::lab {
namespace {

EndpointSet create_endpoint_set(const ClusterLayout& layout, const ResolvedTarget& target) {
  EndpointSet set;
  for (const EndpointIndex node : target.nodes) set.insert(node);
  for (const uint32_t participant : target.participants) {
    set.insert(layout.get_participant_endpoint(participant));
  }
  return set;
}

}  // namespace

std::pair<ResolvedTarget, ResolvedTarget> separate_sides(
    const std::vector<ResolvedTarget>& side_a, const std::vector<ResolvedTarget>& side_b) {
  std::pair<ResolvedTarget, ResolvedTarget> sides;
  std::set<EndpointIndex> assigned_nodes;
  std::set<uint32_t> assigned_participants;
  const auto assign_targets = [&](const std::vector<ResolvedTarget>& targets, bool is_leader,
                                  ResolvedTarget& side) {
    for (const ResolvedTarget& target : targets) {
      if (target.is_leader != is_leader) continue;
      for (const EndpointIndex node : target.nodes) {
        if (assigned_nodes.insert(node).second) side.nodes.push_back(node);
      }
      for (const uint32_t participant : target.participants) {
        if (assigned_participants.insert(participant).second)
          side.participants.push_back(participant);
      }
    }
  };
  for (const bool is_leader : {true, false}) {
    assign_targets(side_a, is_leader, sides.first);
    assign_targets(side_b, is_leader, sides.second);
  }
  return sides;
}

LinkRule create_partition_rule(const ClusterLayout& layout, size_t fault_index,
                               const ResolvedTarget& sources, const ResolvedTarget& destinations) {
  return {fault_index, create_endpoint_set(layout, sources),
          create_endpoint_set(layout, destinations), /*loss_percent=*/100};
}

LinkRule create_link_rule(const ClusterLayout& layout, size_t fault_index, const Fault& fault,
                          const ResolvedTarget& target) {
  LinkRule rule{.fault_index = fault_index,
                .loss_percent = fault.loss_percent,
                .mean_burst_packets = fault.mean_burst_packets,
                .min_packet_bytes = fault.min_packet_bytes,
                .added_delay = from_seconds(fault.added_delay_ms / 1000)};
  if (target.home_link_direction) {
    rule.sources = create_endpoint_set(layout, target);
    rule.destinations = EndpointSet::create_universal_set();
    if (target.home_link_direction == Direction::kDown) std::swap(rule.sources, rule.destinations);
    return rule;
  }
  if (target.links.empty()) throw StepError("its target is not a link");
  // The links are one pair, or all pairs of two sites, so the product of the sets is exact.
  for (const auto& [source, destination] : target.links) {
    rule.sources.insert(source);
    rule.destinations.insert(destination);
  }
  return rule;
}

history::Endpoints describe_endpoints(const ClusterLayout& layout, const ResolvedTarget& target) {
  history::Endpoints endpoints;
  for (const EndpointIndex node : target.nodes) endpoints.nodes.push_back(layout.nodes[node].name);
  if (!target.home_link_direction) endpoints.participants = target.participants;
  return endpoints;
}

std::vector<history::Hop> describe_hops(const ClusterLayout& layout, const ResolvedTarget& target) {
  std::vector<history::Hop> hops;
  hops.reserve(target.links.size());
  for (const auto& [source, destination] : target.links) {
    hops.push_back({history::HopKind::kRelayLink, 0, layout.nodes[source].name,
                    layout.nodes[destination].name});
  }
  if (!target.home_link_direction) return hops;
  const auto kind = target.home_link_direction == Direction::kUp ? history::HopKind::kUplink
                                                                 : history::HopKind::kDownlink;
  for (const uint32_t participant : target.participants) hops.push_back({kind, participant});
  return hops;
}

}  // namespace listcast::lab
