#pragma once

#include <map>
#include <optional>
#include <vector>

#include "lab/layout/cluster_layout.h"
#include "lab/timeline/population.h"
#include "topology/topology.h"

namespace listcast::lab {

using Link = std::pair<EndpointIndex, EndpointIndex>;

// The last 2 s of traffic, by which targets are selected.
struct RecentTraffic {
  // By node: a relay's or gateway's media packets, or a directory node's acknowledged changes.
  std::vector<uint64_t> node_loads;
  // The media datagrams of each relay link and gateway link that carried any.
  std::map<Link, uint64_t> link_loads;
};

class TrafficView {
 public:
  virtual ~TrafficView() = default;
  virtual RecentTraffic get_recent_traffic() const = 0;
  // Returns the primary relay of an SDK participant, or the active gateway of a WebRTC one.
  virtual std::optional<EndpointIndex> find_attachment(uint32_t participant) const = 0;
};

// One relay's share of the calls that have media. Bytes are payload bytes.
struct PredictedLoad {
  size_t participant_count = 0;
  double received_pps = 0;
  double delivered_pps = 0;
  double forwarded_pps = 0;
  double sent_bytes_per_second = 0;
};

struct Prediction {
  std::vector<PredictedLoad> relays;
  // Includes the links of gateways.
  std::map<Link, double> link_pps;
};

// The traffic that the workload and the relay placement imply, without failovers. No machine sees
// all traffic of a distributed run, so they all select targets by this prediction.
class PredictedTraffic final : public TrafficView {
 public:
  PredictedTraffic(const Scenario& scenario, const ClusterLayout& layout,
                   const topology::Topology& topology, const Population& population)
      : scenario_(scenario), layout_(layout), topology_(topology), population_(population) {}

  Prediction predict_load() const;
  RecentTraffic get_recent_traffic() const override;
  std::optional<EndpointIndex> find_attachment(uint32_t participant) const override;

 private:
  std::optional<EndpointIndex> predict_gateway(uint32_t participant) const;
  EndpointIndex predict_relay(uint32_t participant, uint32_t call) const;

  const Scenario& scenario_;
  const ClusterLayout& layout_;
  const topology::Topology& topology_;
  const Population& population_;
};

}  // namespace listcast::lab
