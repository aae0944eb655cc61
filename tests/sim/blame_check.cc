#include "tests/sim/blame_check.h"

#include "lab/check/drop_index.h"

namespace listcast::sim {
namespace {

using telemetry::HopType;

constexpr Duration kPollInterval = 1s;

const Process& find_peer(const Cluster& cluster, RelayId self, const telemetry::Verdict& verdict) {
  const telemetry::PathHop& hop = verdict.key.hop;
  if (hop.type == HopType::kRelayLink)
    return *std::ranges::find(cluster.relays, hop.relay == self ? hop.peer.relay : hop.relay,
                              &RelayProcess::get_id);
  return *std::ranges::find(cluster.clients, FaultyNetwork::get_host(verdict.detail.client_address),
                            &Process::get_host);
}

// A `loss` verdict needs a drop in its own direction. A link's silence or delay may come from
// either direction, or from either end. A home link's `congestion` also needs evidence in its own
// direction.
bool is_justified(const Cluster& cluster, const RelayProcess& relay,
                  const telemetry::Verdict& verdict) {
  const SimTime since = cluster.world.get_time() - Duration(lab::check::kBlameMemoryNs);
  const bool is_loss = verdict.key.kind == telemetry::VerdictKind::kLoss;
  const HopType type = verdict.key.hop.type;
  if (!is_loss && !relay.has_run_since(since)) return true;
  const FaultyNetwork& network = cluster.network;
  // A rule for all of a relay's traffic stands for its host.
  if (type == HopType::kRelay) {
    return relay.has_drop(since) ||
           (!is_loss && network.has_rule(relay.get_host(), relay.get_host(), since));
  }
  const Process& peer = find_peer(cluster, relay.get_id(), verdict);
  size_t from = peer.get_host();
  size_t to = relay.get_host();
  if (type == HopType::kDownlink) std::swap(from, to);
  const bool has_fault =
      network.has_drop(from, to, since) ||
      (!is_loss && (network.has_rule(from, to, since) || !peer.has_run_since(since)));
  if (has_fault || is_loss) return has_fault;
  const bool has_reverse_fault =
      network.has_drop(to, from, since) || network.has_rule(to, from, since);
  if (verdict.key.kind != telemetry::VerdictKind::kCongestion || !telemetry::is_home_link(type))
    return has_reverse_fault;
  // An uplink's queue delays the feedback for which the relay's video waits.
  if (type == HopType::kUplink) return network.has_congestion(from, lab::Direction::kUp, since);
  // A client asks each new relay for the rate that its downlink has had from the previous one.
  const auto has_downlink_drop = [&](const RelayProcess& source) {
    return network.has_drop(source.get_host(), to, since);
  };
  return has_reverse_fault && (network.has_congestion(to, lab::Direction::kDown, since) ||
                               std::ranges::any_of(cluster.relays, has_downlink_drop));
}

}  // namespace

void schedule_blame_checks(Cluster& cluster, SimTime end_time) {
  for (const RelayProcess& relay : cluster.relays) {
    if (!relay.is_running()) continue;
    for (const telemetry::Verdict& verdict :
         relay.get_telemetry().list_verdicts(relay.read_clock())) {
      if (is_justified(cluster, relay, verdict)) continue;
      const telemetry::PathHop& hop = verdict.key.hop;
      return cluster.world.add_failure(
          fmt::format("P7: {} has a {} verdict on the {} of relay {}, member {} at {:.1f} s for {} "
                      "lost packets",
                      relay.get_name(), telemetry::kVerdictKindNames[to_integer(verdict.key.kind)],
                      telemetry::kHopTypeNames[to_integer(hop.type)], to_integer(hop.peer.relay),
                      to_integer(hop.peer.member), to_seconds(cluster.world.get_time()),
                      verdict.detail.current.count.lost));
    }
  }
  if (cluster.world.get_time() + kPollInterval > end_time) return;
  cluster.world.schedule_after(kPollInterval,
                               [&cluster, end_time] { schedule_blame_checks(cluster, end_time); });
}

}  // namespace listcast::sim
