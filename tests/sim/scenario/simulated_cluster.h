#pragma once

#include "cluster/generate.h"
#include "tests/sim/scenario/gateway_process.h"
#include "tests/sim/scenario/simulated_nodes.h"
#include "tests/sim/scenario/simulated_platform.h"

namespace listcast::sim {

// The nodes of a scenario. There is no monitor: verdicts come from the relays and gateways.
class SimulatedCluster final : public lab::Cluster {
 public:
  // `relay_core_counts` has the CPU capacity of each relay, by site.
  SimulatedCluster(World& world, SimulatedPlatform& platform, const lab::ClusterLayout& layout,
                   const cluster::GeneratedCluster& cluster,
                   const std::vector<double>& relay_core_counts);

  // Gives every relay multiples of the CPU time that the busiest one needs before the first change.
  // `origin` is the time 0 of the scenario's clock.
  void schedule_relay_cpu_rates(TimePoint origin,
                                const std::vector<SharedNetwork::RateChange>& changes);

  lab::Node* find_process(lab::EndpointIndex node) const override { return nodes_[node]; }
  const lab::Node* find_monitor() const override { return nullptr; }
  std::optional<std::string> find_unready_node() override;
  std::vector<std::string> detect_crashes() override { return {}; }
  std::vector<uint64_t> read_server_drop_counts() const override;
  std::optional<uint64_t> fetch_discard_count(lab::EndpointIndex relay) const override;
  std::optional<std::vector<telemetry::PublishedVerdict>> fetch_verdicts() const override;
  std::vector<history::FinalCall> read_final_calls(
      const std::vector<const lab::PlannedCall*>& calls, TimePoint deadline) override;

 private:
  World& world_;
  SimulatedPlatform& platform_;
  std::shared_ptr<const cluster::ClusterConfig> config_;
  // In the order of the cluster file.
  std::deque<SimulatedRelay> relays_;
  std::deque<SimulatedNode<GatewayProcess>> gateways_;
  std::deque<SimulatedReplica> replicas_;
  // In the order of the layout.
  std::vector<lab::Node*> nodes_;
  double steady_core_count_ = 0;
  std::map<uint32_t, history::FinalCall> final_calls_;
};

}  // namespace listcast::sim
