#include <gtest/gtest.h>

#include "lab/load/media_source.h"
#include "lab/nodes/cluster_generation.h"
#include "lab/timeline/traffic_view.h"
#include "reference_scenario.h"

namespace listcast::lab {
namespace {

TEST(PredictedTrafficTest, ConservesPackets) {
  const Scenario scenario = load_reference_scenario();
  const Population population(scenario);
  const ClusterLayout layout = create_cluster_layout(scenario, {}, 0x7f400000, 1000);
  SeededRandom random(1);
  const topology::Topology topology(generate_lab_cluster(scenario, layout, {}, random).config);
  const Prediction prediction =
      PredictedTraffic(scenario, layout, topology, population).predict_load();

  double flow_count = 0;
  for (const Population::CallState& call : population.calls) {
    flow_count += call.members.size() * (call.members.size() - 1);
  }
  PredictedLoad total;
  for (const PredictedLoad& relay : prediction.relays) {
    total.received_pps += relay.received_pps;
    total.delivered_pps += relay.delivered_pps;
    total.forwarded_pps += relay.forwarded_pps;
  }
  const double rate = estimate_packet_rate(scenario.media[0]);
  EXPECT_NEAR(total.delivered_pps, flow_count * rate, 1);
  EXPECT_NEAR(total.received_pps, population.participants.size() * rate + total.forwarded_pps, 1);
  // A call uses one relay per site.
  EXPECT_FALSE(prediction.link_pps.empty());
  for (const auto& [link, packet_rate] : prediction.link_pps) {
    EXPECT_NE(layout.nodes[link.first].site, layout.nodes[link.second].site);
  }
}

}  // namespace
}  // namespace listcast::lab
