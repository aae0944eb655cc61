#include "lab/capacity/capacity_model.h"

#include <fmt/format.h>

#include "lab/nodes/cluster_generation.h"
#include "lab/timeline/traffic_view.h"

namespace listcast::lab {
namespace {

// Nothing binds these addresses.
constexpr uint32_t kUnusedLoopbackBlock = 0x7f400000;

struct SiteTotals {
  size_t relay_count = 0;
  PredictedLoad load;
  double core_count = 0;
  double max_core_count = 0;

  void add_relay(const PredictedLoad& relay, const RelayCosts& costs) {
    ++relay_count;
    load.participant_count += relay.participant_count;
    load.received_pps += relay.received_pps;
    load.delivered_pps += relay.delivered_pps;
    load.forwarded_pps += relay.forwarded_pps;
    load.sent_bytes_per_second += relay.sent_bytes_per_second;
    const double packet_rate = relay.received_pps + relay.delivered_pps + relay.forwarded_pps;
    const double cores = costs.idle_core_count + packet_rate * costs.packet_cost_us / 1e6;
    core_count += cores;
    max_core_count = std::max(max_core_count, cores);
  }

  std::string format_row(const std::string& name) const {
    return fmt::format(
        "{:<14} {:>6} {:>12} {:>13.0f} {:>13.0f} {:>13.0f} {:>11.2f} {:>8.2f} {:>13.2f}\n", name,
        relay_count, load.participant_count, load.received_pps, load.delivered_pps,
        load.forwarded_pps, load.sent_bytes_per_second * 8 / 1e9, core_count, max_core_count);
  }
};

}  // namespace

std::string format_capacity_model(const Scenario& scenario, const RelayCosts& costs) {
  const Population population(scenario);
  const ClusterLayout layout =
      create_cluster_layout(scenario, {}, kUnusedLoopbackBlock, population.participants.size());
  SystemRandom random;
  const topology::Topology topology(generate_lab_cluster(scenario, layout, {}, random).config);
  const std::vector<PredictedLoad> loads =
      PredictedTraffic(scenario, layout, topology, population).predict_load().relays;

  std::vector<SiteTotals> sites(scenario.sites.size());
  SiteTotals total;
  for (EndpointIndex relay = 0; relay < layout.relay_count; ++relay) {
    sites[layout.nodes[relay].site].add_relay(loads[relay], costs);
    total.add_relay(loads[relay], costs);
  }
  std::string text =
      "site           relays participants  received_pps delivered_pps forwarded_pps "
      "egress_gbps    cores busiest_relay\n";
  for (size_t site = 0; site < sites.size(); ++site) {
    text += sites[site].format_row(scenario.sites[site].name);
  }
  return text + total.format_row("total");
}

}  // namespace listcast::lab
