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

// A drop, a rule or an interruption of `peer`, in either direction between it and `relay`.
bool has_link_fault(const FaultyNetwork& network, const Process& relay, const Process& peer,
                    SimTime since) {
  const auto has_fault = [&](size_t from, size_t to) {
    return network.has_drop(from, to, since) || network.has_rule(from, to, since);
  };
  return !peer.has_run_since(since) || has_fault(relay.get_host(), peer.get_host()) ||
         has_fault(peer.get_host(), relay.get_host());
}

// Whether the client's home link explains drops in a queue to it. A client asks each new relay for
// the rate that its downlink has had from the previous one.
bool is_home_link_disturbed(const Cluster& cluster, const Process& client, SimTime since) {
  const FaultyNetwork& network = cluster.network;
  return network.has_congestion(client.get_host(), lab::Direction::kUp, since) ||
         network.has_congestion(client.get_host(), lab::Direction::kDown, since) ||
         std::ranges::any_of(cluster.relays, [&](const RelayProcess& source) {
           return network.has_drop(source.get_host(), client.get_host(), since);
         });
}

// A `loss` verdict needs a drop in its own direction. A link's silence or delay may come from
// either direction, or from either end. A verdict on a queue needs all the drops that it reports
// in that queue, and a cause on the client's link.
bool is_justified(const Cluster& cluster, const RelayProcess& relay,
                  const telemetry::Verdict& verdict) {
  const SimTime since = cluster.world.get_time() - Duration(lab::check::kBlameMemoryNs);
  const bool is_loss = verdict.key.kind == telemetry::VerdictKind::kLoss;
  const HopType type = verdict.key.hop.type;
  if (type == HopType::kClientQueue &&
      relay.count_queue_drops(verdict.key.hop.peer, since) <
          std::max<uint64_t>(1, verdict.detail.current.count.lost)) {
    return false;
  }
  if (!is_loss && !relay.has_run_since(since)) return true;
  if (type == HopType::kRelay) return relay.has_drop(since);
  const FaultyNetwork& network = cluster.network;
  if (type == HopType::kAllRelayLinks) {
    return std::ranges::all_of(cluster.relays, [&](const RelayProcess& peer) {
      return &peer == &relay || has_link_fault(network, relay, peer, since);
    });
  }
  const Process& peer = find_peer(cluster, relay.get_id(), verdict);
  if (is_loss) {
    return type == HopType::kDownlink ? network.has_drop(relay.get_host(), peer.get_host(), since)
                                      : network.has_drop(peer.get_host(), relay.get_host(), since);
  }
  return has_link_fault(network, relay, peer, since) ||
         (type == HopType::kClientQueue && is_home_link_disturbed(cluster, peer, since));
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
