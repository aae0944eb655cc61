#include "lab/check/fault_model.h"

#include <fmt/format.h>

#include <array>

namespace listcast::lab::check {
namespace {

using history::Hop;
using history::HopKind;

// How long after its last use of a faulted hop exclude_faulted_flows leaves a flow out.
constexpr int64_t kFaultRecoveryNs = 5 * kSecond;
// Routes stay off a link for 30 s after they last saw loss on it, which is up to 3 s after its end.
constexpr int64_t kDetourHoldNs = 33 * kSecond;

std::set<Endpoint> get_endpoints(const history::Endpoints& endpoints) {
  std::set<Endpoint> result(endpoints.nodes.begin(), endpoints.nodes.end());
  result.insert(endpoints.participants.begin(), endpoints.participants.end());
  return result;
}

bool is_restart(FaultAction action) {
  return action == FaultAction::kRestart || action == FaultAction::kRestartWithEmptyDisk ||
         action == FaultAction::kRestartWithOldDisk;
}

bool is_outage(FaultAction action) {
  return action == FaultAction::kKill || action == FaultAction::kPause ||
         action == FaultAction::kDrain || is_restart(action);
}

// In either direction: a session needs both.
bool is_separated(const FaultSpan& span, const Endpoint& first, const Endpoint& second) {
  return span.action == FaultAction::kPartition &&
         ((span.targets.contains(first) && span.side_b.contains(second)) ||
          (span.targets.contains(second) && span.side_b.contains(first)));
}

// The relay links of a span sort after its home links.
template <typename Predicate>
bool has_relay_link(const FaultSpan& span, Predicate predicate) {
  return std::any_of(span.hops.lower_bound({HopKind::kRelayLink}), span.hops.end(), predicate);
}

}  // namespace

FaultModel::FaultModel(const Scenario& scenario, const history::History& history)
    : scenario_(scenario) {
  for (const auto& node : history.get_events<history::Node>()) {
    const bool is_new = node_sites_.emplace(node.name, node.site).second;
    if (is_new && node.role == history::NodeRole::kDirectory) replicas_.push_back(node);
    if (node.role == history::NodeRole::kGateway) gateways_.insert(node.name);
  }
  for (const auto& participant : history.get_events<history::Participant>()) {
    if (participant.uses_webrtc) webrtc_participants_.insert(participant.participant);
  }
  for (const auto& step : history.get_events<history::AppliedFault>()) apply_step(step);
  for (const auto& use : history.get_events<history::RelayUse>()) {
    std::vector<Use>& uses = uses_[{use.participant, use.is_uplink}];
    if (!uses.empty()) uses.back().interval.to = use.time_ns;
    uses.push_back({{use.time_ns, kNever}, use.relay});
  }

  // Participants on the same sides of the same partitions have the same reachability.
  std::map<uint32_t, std::vector<std::pair<const FaultSpan*, bool>>> sides;
  for (FaultSpan& span : spans_) {
    for (auto& [endpoint, interval] : span.targets) {
      interval = interval.intersect(span.interval);
      if (is_outage(span.action)) downtime_[endpoint].add(interval);
      const auto* participant = std::get_if<uint32_t>(&endpoint);
      if (participant != nullptr && span.action == FaultAction::kPartition) {
        sides[*participant].emplace_back(&span, false);
      }
    }
    for (const Endpoint& endpoint : span.side_b) {
      if (const auto* participant = std::get_if<uint32_t>(&endpoint)) {
        sides[*participant].emplace_back(&span, true);
      }
    }
  }
  for (const auto& node : history.get_events<history::Node>()) {
    if (node.role != history::NodeRole::kRelay) continue;
    for (const Interval& outage : get_downtime(node.name)) {
      relay_failure_instants_.add({outage.from, outage.from});
    }
  }
  add_gateway_uses(history);
  common_time_without_majority_ = {find_time_without_majority(std::string(), false),
                                   find_time_without_majority(std::string(), true)};
  std::map<std::pair<decltype(sides)::mapped_type, bool>, IntervalSet> results;
  for (const auto& [participant, signature] : sides) {
    const bool uses_webrtc = webrtc_participants_.contains(participant);
    const auto [result, is_new] = results.try_emplace({signature, uses_webrtc});
    if (is_new) result->second = find_time_without_majority(participant, uses_webrtc);
    time_without_majority_[participant] = result->second;
  }
  for (const FaultSpan& span : spans_) {
    if (scenario.faults[span.fault].loss_percent < 100) continue;
    for (const Hop& hop : span.hops) {
      if (hop.kind == HopKind::kRelayLink) continue;
      time_without_majority_
          .try_emplace(hop.participant, get_time_without_majority(hop.participant))
          .first->second.add(span.interval);
    }
  }
}

void FaultModel::apply_step(const history::AppliedFault& step) {
  if (step.fault >= scenario_.faults.size()) {
    throw std::runtime_error(fmt::format("history names unknown fault {}", step.fault));
  }
  const Fault& fault = scenario_.faults[step.fault];
  const std::set<Endpoint> targets = get_endpoints(step.target);
  for (FaultSpan& span : spans_) {
    if (fault.action == FaultAction::kHeal && span.fault == fault.healed_fault) {
      span.interval.to = std::min(span.interval.to, step.time_ns);
    }
    const bool is_recovery =
        (is_restart(fault.action) && is_outage(span.action)) ||
        (fault.action == FaultAction::kResume && span.action == FaultAction::kPause);
    if (!is_recovery) continue;
    for (auto& [endpoint, interval] : span.targets) {
      if (targets.contains(endpoint)) interval.to = std::min(interval.to, step.time_ns);
    }
  }
  if (fault.action == FaultAction::kHeal || fault.action == FaultAction::kResume) return;

  auto span = std::ranges::find(spans_, step.fault, &FaultSpan::fault);
  if (span == spans_.end()) {
    span = spans_.insert(span, {step.fault, fault.action, {step.time_ns, kNever}});
  }
  for (const Endpoint& endpoint : targets) {
    span->targets[endpoint] = {step.time_ns, is_restart(fault.action) ? step.time_ns : kNever};
  }
  span->side_b.merge(get_endpoints(step.side_b));
  span->hops.insert(step.hops.begin(), step.hops.end());
}

void FaultModel::add_gateway_uses(const history::History& history) {
  std::map<uint32_t, std::vector<const history::GatewayUse*>> all_uses;
  for (const auto& use : history.get_events<history::GatewayUse>()) {
    all_uses[use.participant].push_back(&use);
  }
  for (const auto& [participant, uses] : all_uses) {
    for (size_t index = 0; index < uses.size(); ++index) {
      add_possible_relays(
          *uses[index],
          {uses[index]->time_ns, index + 1 < uses.size() ? uses[index + 1]->time_ns : kNever});
    }
    uses_[{participant, true}] = uses_[{participant, false}];
  }
}

// A gateway may use a relay once each one that it prefers has had a fault, and until a failover
// from a relay that is down or cut off.
void FaultModel::add_possible_relays(const history::GatewayUse& use, const Interval& interval) {
  std::vector<Use>& uses = uses_[{use.participant, false}];
  IntervalSet time_without_relay(interval);
  Interval candidacy = interval;
  for (const std::string& relay : use.relays) {
    IntervalSet outages = get_downtime(relay);
    int64_t first_fault_ns = kNever;
    for (const FaultSpan& span : spans_) {
      const bool is_cut_off = is_separated(span, use.gateway, relay);
      if (is_cut_off) outages.add(span.interval);
      if (is_cut_off || span.targets.contains(relay) || span.side_b.contains(relay) ||
          has_relay_link(span,
                         [&](const Hop& link) { return link.from == relay || link.to == relay; })) {
        first_fault_ns = std::min(first_fault_ns, span.interval.from);
      }
    }
    IntervalSet time(candidacy);
    for (const Interval& outage : outages) time.subtract({outage.from + kFlightNs, outage.to});
    for (const Interval& part : time) uses.push_back({part, relay, use.gateway});
    time_without_relay.subtract(time);
    if (first_fault_ns == kNever) break;
    candidacy.from = std::max(candidacy.from, first_fault_ns);
  }
  for (const Interval& part : time_without_relay) uses.push_back({part, "", use.gateway});
}

const IntervalSet& FaultModel::get_downtime(const Endpoint& endpoint) const {
  static const IntervalSet kNone;
  const auto entry = downtime_.find(endpoint);
  return entry == downtime_.end() ? kNone : entry->second;
}

IntervalSet FaultModel::get_failure_time(const std::string& relay) const {
  IntervalSet result = get_downtime(relay);
  for (const FaultSpan& span : spans_) {
    const bool is_slow =
        span.action == FaultAction::kRelayOverload || span.action == FaultAction::kRelayStall;
    if (is_slow && span.targets.contains(relay)) {
      result.add(span.interval);
    }
  }
  return result;
}

bool FaultModel::is_connected(const Endpoint& first, const Endpoint& second,
                              int64_t time_ns) const {
  return std::ranges::none_of(spans_, [&](const FaultSpan& span) {
    return span.interval.contains(time_ns) && is_separated(span, first, second);
  });
}

// Every shard has one replica per replica site, so a majority is a majority of sites.
bool FaultModel::has_majority(const Endpoint& participant, int64_t time_ns) const {
  std::vector<const history::Node*> reachable;
  for (const history::Node& replica : replicas_) {
    if (!get_downtime(replica.name).contains(time_ns) &&
        is_connected(participant, replica.name, time_ns)) {
      reachable.push_back(&replica);
    }
  }
  return std::ranges::any_of(reachable, [&](const history::Node* proposer) {
    std::set<size_t> sites;
    for (const history::Node* acceptor : reachable) {
      if (is_connected(proposer->name, acceptor->name, time_ns)) sites.insert(acceptor->site);
    }
    return sites.size() * 2 > scenario_.replica_sites.size();
  });
}

// The failure of a gateway does not exempt its participants, so one that is down counts too.
IntervalSet FaultModel::find_time_without_majority(const Endpoint& participant,
                                                   bool uses_webrtc) const {
  std::set<int64_t> change_times;
  for (const FaultSpan& span : spans_) {
    for (const auto& [endpoint, interval] : span.targets) {
      change_times.insert({interval.from, std::min(interval.to + 1, kNever)});
    }
  }
  IntervalSet result;
  for (auto time = change_times.begin(); time != change_times.end() && *time < kNever; ++time) {
    const auto next = std::next(time);
    const auto connects_to_majority = [&](const std::string& gateway) {
      return is_connected(participant, gateway, *time) && has_majority(gateway, *time);
    };
    if (uses_webrtc ? std::ranges::none_of(gateways_, connects_to_majority)
                    : !has_majority(participant, *time)) {
      result.add({*time, next == change_times.end() ? kNever : *next - 1});
    }
  }
  return result;
}

const IntervalSet& FaultModel::get_time_without_majority(uint32_t participant) const {
  const auto entry = time_without_majority_.find(participant);
  return entry == time_without_majority_.end()
             ? common_time_without_majority_[webrtc_participants_.contains(participant)]
             : entry->second;
}

std::span<const FaultModel::Use> FaultModel::get_uses(uint32_t participant, bool is_uplink) const {
  static const Use kNoRelay;
  const auto entry = uses_.find({participant, is_uplink});
  return entry == uses_.end() ? std::span(&kNoRelay, 1) : std::span(entry->second);
}

std::set<std::string> FaultModel::get_used_servers(uint32_t participant,
                                                   const Interval& interval) const {
  std::set<std::string> servers;
  for (const bool is_uplink : {false, true}) {
    for (const Use& use : get_uses(participant, is_uplink)) {
      if (use.interval.overlaps(interval)) servers.insert({use.relay, use.gateway});
    }
  }
  servers.erase("");
  return servers;
}

// Links are encrypted, so a flow's route is known only by its ends. Between sites it can include
// one more relay in either site.
bool FaultModel::may_use_link(const Hop& link, const Path& path) const {
  const auto is_same_site = [&](const std::string& first, const std::string& second) {
    return node_sites_.contains(first) && node_sites_.contains(second) &&
           node_sites_.at(first) == node_sites_.at(second);
  };
  if (is_gateway(link.from)) return link.from == path.ingress_gateway && link.to == path.ingress;
  if (is_gateway(link.to)) return link.from == path.egress && link.to == path.egress_gateway;
  if (link.from != path.ingress && link.to != path.egress) return false;
  if (is_same_site(link.from, link.to)) return link.from == path.ingress && link.to == path.egress;
  return is_same_site(link.from, path.ingress) && is_same_site(link.to, path.egress);
}

bool FaultModel::is_route_faulted(const FaultSpan& span, const Path& path) const {
  return is_separated(span, path.ingress, path.egress) ||
         is_separated(span, path.ingress_gateway, path.ingress) ||
         is_separated(span, path.egress, path.egress_gateway) ||
         has_relay_link(span, [&](const Hop& link) { return may_use_link(link, path); });
}

IntervalSet FaultModel::get_detour_time(const Path& path) const {
  IntervalSet result;
  for (const FaultSpan& span : spans_) {
    if (span.action == FaultAction::kLinkLoss && is_route_faulted(span, path)) {
      result.add(span.interval);
    }
  }
  return result.widen(0, kDetourHoldNs).intersect(path.interval);
}

std::vector<FaultModel::Path> FaultModel::list_paths(uint32_t sender, uint32_t receiver,
                                                     const Interval& interval) const {
  std::vector<Path> paths;
  for (const Use& up : get_uses(sender, true)) {
    for (const Use& down : get_uses(receiver, false)) {
      const Interval common = up.interval.intersect(down.interval).intersect(interval);
      if (!common.is_empty())
        paths.push_back({common, up.relay, down.relay, up.gateway, down.gateway});
    }
  }
  return paths;
}

IntervalSet FaultModel::get_faulted_use(const FaultSpan& span, uint32_t sender,
                                        uint32_t receiver) const {
  if (span.hops.contains({HopKind::kUplink, sender}) ||
      span.hops.contains({HopKind::kDownlink, receiver})) {
    return IntervalSet(span.interval);
  }
  IntervalSet result;
  for (const Path& path : list_paths(sender, receiver, span.interval)) {
    for (const Endpoint& endpoint :
         std::array<Endpoint, 6>{sender, path.ingress_gateway, path.ingress, path.egress,
                                 path.egress_gateway, receiver}) {
      const auto target = span.targets.find(endpoint);
      if (target != span.targets.end() && span.action != FaultAction::kPartition) {
        result.add(path.interval.intersect(target->second));
      }
    }
    if (is_separated(span, sender, path.get_first_server()) || is_route_faulted(span, path) ||
        is_separated(span, path.get_last_server(), receiver)) {
      result.add(path.interval);
    }
  }
  return result;
}

IntervalSet FaultModel::get_faulted_time(uint32_t sender, uint32_t receiver) const {
  IntervalSet result;
  for (const FaultSpan& span : spans_) result.add(get_faulted_use(span, sender, receiver));
  // A detour leads from the ingress through any relay to the egress.
  for (const Path& path : list_paths(sender, receiver)) {
    const auto is_on_detour = [&](const Hop& link) {
      return !is_gateway(link.from) && !is_gateway(link.to) &&
             (link.from == path.ingress || link.to == path.egress);
    };
    for (const Interval& detour : get_detour_time(path)) {
      result.add(relay_failure_instants_.intersect(detour));
      for (const FaultSpan& span : spans_) {
        if (has_relay_link(span, is_on_detour)) result.add(detour.intersect(span.interval));
      }
    }
  }
  return result.widen(kFlightNs, kFaultRecoveryNs);
}

}  // namespace listcast::lab::check
