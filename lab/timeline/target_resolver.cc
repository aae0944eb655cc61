#include "lab/timeline/target_resolver.h"

#include <algorithm>
#include <cmath>

namespace listcast::lab {
namespace {

constexpr uint64_t kTargetRandomStream = 1;

// Returns the first key with the highest load, or with the lowest load above 0.
template <typename Key>
std::optional<Key> select_by_load(const std::map<Key, uint64_t>& loads, Selection selection) {
  const bool selects_least = selection == Selection::kLeastBusyActive;
  const std::pair<const Key, uint64_t>* best = nullptr;
  for (const auto& entry : loads) {
    if (selects_least && entry.second == 0) continue;
    if (!best || (selects_least ? entry.second < best->second : entry.second > best->second)) {
      best = &entry;
    }
  }
  return best ? std::optional(best->first) : std::nullopt;
}

template <typename Value>
std::set<Value> to_set(const std::vector<Value>& values) {
  return {values.begin(), values.end()};
}

}  // namespace

TargetResolver::TargetResolver(const Scenario& scenario, const ClusterLayout& layout,
                               const Population& population, const TrafficView& traffic)
    : layout_(layout),
      population_(population),
      traffic_(traffic),
      random_(scenario.seed, kTargetRandomStream) {
  for (const Fault& fault : scenario.faults) {
    index_aliases(fault.target);
    for (const Target& target : fault.side_a) index_aliases(target);
    for (const Target& target : fault.side_b) index_aliases(target);
  }
  for (const ChurnEvent& event : scenario.churn_events) {
    index_aliases(event.target);
    if (event.sources) index_aliases(*event.sources);
  }
  for (const NatRebind& rebind : scenario.home_links.nat_rebinds) index_aliases(rebind.target);
}

void TargetResolver::index_aliases(const Target& target) {
  if (!target.alias.empty()) definitions_.emplace(target.alias, &target);
  for (const Target& inner_target : target.of) index_aliases(inner_target);
}

ResolvedTarget TargetResolver::resolve_target(const Target& target) {
  if (early_aliases_.erase(target.alias) > 0) return results_.at(target.alias);
  ResolvedTarget result = select_target(target);
  if (result.nodes.empty() && result.participants.empty() && result.links.empty()) {
    throw StepError("its target matches nothing");
  }
  if (!target.alias.empty()) results_[target.alias] = result;
  return result;
}

const ResolvedTarget& TargetResolver::resolve_alias(const std::string& alias) {
  if (!results_.contains(alias)) {
    // Removing the definition stops a cycle of aliases.
    const auto definition = definitions_.extract(alias);
    if (definition.empty()) throw StepError("the alias '" + alias + "' has no value");
    resolve_target(*definition.mapped());
    early_aliases_.insert(alias);
  }
  return results_.at(alias);
}

ResolvedTarget TargetResolver::select_target(const Target& target) {
  switch (target.type) {
    case TargetType::kReference:
      return resolve_alias(target.reference);
    case TargetType::kRelay:
    case TargetType::kGateway:
    case TargetType::kRelayMachine:
      return {.nodes = select_servers(target)};
    case TargetType::kRelayLink:
    case TargetType::kGatewayLink:
    case TargetType::kSiteLink:
      return {.links = select_links(target)};
    case TargetType::kHomeLink:
      return {.participants = resolve_target(target.of.at(0)).participants,
              .home_link_direction = target.direction};
    case TargetType::kSite:
      return {list_nodes([&](const NodeLayout& node) { return node.site == target.site; })};
    case TargetType::kAllRelays:
      return {list_nodes([](const NodeLayout& node) { return node.role == NodeRole::kRelay; })};
    case TargetType::kDirectoryReplicas: {
      const bool is_leader = target.select == Selection::kLeader;
      const std::set<size_t> sites =
          is_leader ? std::set{select_leader_site()} : to_set(target.sites);
      return {.nodes = list_nodes([&](const NodeLayout& node) {
                return node.role == NodeRole::kDirectory && sites.contains(node.site);
              }),
              .is_leader = is_leader};
    }
    case TargetType::kParticipants:
      return {.participants = select_participants(target)};
  }
  return {};
}

std::vector<EndpointIndex> TargetResolver::list_nodes(
    const std::function<bool(const NodeLayout&)>& is_match) const {
  std::vector<EndpointIndex> nodes;
  for (EndpointIndex node = 0; node < layout_.nodes.size(); ++node) {
    if (is_match(layout_.nodes[node])) nodes.push_back(node);
  }
  return nodes;
}

std::vector<EndpointIndex> TargetResolver::select_servers(const Target& target) {
  // A relay or a gateway is a group of one, and a relay machine a group of several.
  const bool is_machine = target.type == TargetType::kRelayMachine;
  const auto get_group = [&](EndpointIndex server) -> size_t {
    return is_machine ? layout_.nodes[server].failure_domain : server;
  };
  const NodeRole role = target.type == TargetType::kGateway ? NodeRole::kGateway : NodeRole::kRelay;
  std::set<size_t> groups;
  for (const EndpointIndex server : list_nodes([&](const NodeLayout& node) {
         return node.role == role && node.site == target.site.value_or(node.site);
       })) {
    groups.insert(get_group(server));
  }
  for (const std::string& alias : target.excluding) {
    for (const EndpointIndex node : resolve_alias(alias).nodes) {
      if (node < layout_.server_count) groups.erase(get_group(node));
    }
  }
  std::vector<EndpointIndex> servers;
  for (EndpointIndex server = 0; server < layout_.server_count; ++server) {
    if (groups.contains(get_group(server))) servers.push_back(server);
  }
  if (target.select == Selection::kAll) return servers;

  const RecentTraffic traffic = traffic_.get_recent_traffic();
  std::map<size_t, uint64_t> loads;
  for (const EndpointIndex server : servers) {
    if (!stopped_nodes.contains(server)) loads[get_group(server)] += traffic.node_loads[server];
  }
  const std::optional<size_t> group = select_by_load(loads, target.select);
  std::erase_if(servers, [&](EndpointIndex server) { return get_group(server) != group; });
  return servers;
}

std::vector<Link> TargetResolver::select_links(const Target& target) const {
  const auto list_ends = [&](size_t site, Direction gateway_direction) {
    const bool is_gateway =
        target.type == TargetType::kGatewayLink && target.direction == gateway_direction;
    return list_nodes([&](const NodeLayout& node) {
      return node.site == site && node.role == (is_gateway ? NodeRole::kGateway : NodeRole::kRelay);
    });
  };
  const std::vector<EndpointIndex> destinations = list_ends(target.to_site, Direction::kDown);
  std::vector<Link> links;
  for (const EndpointIndex source : list_ends(target.from_site, Direction::kUp)) {
    for (const EndpointIndex destination : destinations) {
      if (source != destination) links.emplace_back(source, destination);
    }
  }
  if (target.type == TargetType::kSiteLink || target.select == Selection::kAll) return links;

  RecentTraffic traffic = traffic_.get_recent_traffic();
  std::map<Link, uint64_t> loads;
  for (const Link& link : links) {
    if (stopped_nodes.contains(link.first) || stopped_nodes.contains(link.second)) continue;
    loads[link] = traffic.link_loads[link];
  }
  const std::optional<Link> link = select_by_load(loads, target.select);
  return link ? std::vector{*link} : std::vector<Link>{};
}

size_t TargetResolver::select_leader_site() const {
  const RecentTraffic traffic = traffic_.get_recent_traffic();
  std::map<size_t, uint64_t> loads;
  for (EndpointIndex node = layout_.server_count; node < layout_.nodes.size(); ++node) {
    if (!stopped_nodes.contains(node)) loads[layout_.nodes[node].site] += traffic.node_loads[node];
  }
  const std::optional<size_t> site = select_by_load(loads, Selection::kBusiest);
  if (!site) throw StepError("no directory replica is running, so there is no leader");
  return *site;
}

std::vector<uint32_t> TargetResolver::select_participants(const Target& target) {
  std::set<EndpointIndex> servers;
  std::set<uint32_t> anchors;
  if (!target.attached_to.empty()) servers = to_set(resolve_alias(target.attached_to).nodes);
  if (!target.peers_of.empty()) anchors = to_set(resolve_alias(target.peers_of).participants);
  const std::vector<PlannedParticipant>& plans = population_.get_workload().get_participants();

  std::vector<uint32_t> matches;
  for (const PlannedParticipant& plan : plans) {
    const Population::ParticipantState& state = population_.participants[plan.index];
    // A sample is drawn from running participants. A whole set can also be resumed or restarted.
    if (!state.call || (state.is_suspended && (target.count || target.share))) continue;
    const uint32_t call = *state.call;
    const auto has_peer = [&](const auto& is_match) {
      return std::ranges::any_of(population_.calls[call].members, [&](uint32_t member) {
        return member != plan.index && is_match(member);
      });
    };
    if ((target.group && population_.get_group(call) != target.group) ||
        (target.site && plan.site != target.site) ||
        (target.home_link_class && plan.home_link_class != target.home_link_class) ||
        (target.with_peer_in_site &&
         !has_peer([&](uint32_t peer) { return plans[peer].site == target.with_peer_in_site; })) ||
        (!target.peers_of.empty() && (anchors.contains(plan.index) || !has_peer([&](uint32_t peer) {
                                        return anchors.contains(peer);
                                      })))) {
      continue;
    }
    if (!target.attached_to.empty()) {
      const std::optional<EndpointIndex> server = traffic_.find_attachment(plan.index);
      if (!server || !servers.contains(*server)) continue;
    }
    matches.push_back(plan.index);
  }
  size_t count = target.count.value_or(matches.size());
  if (target.share) count = std::max<size_t>(std::llround(*target.share * matches.size()), 1);
  keep_random_sample(matches, count, random_);
  return matches;
}

}  // namespace listcast::lab
