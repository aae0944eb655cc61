#pragma once

#include <deque>

#include "lab/load/load_generator.h"
#include "lab/network/node_proxy.h"
#include "lab/nodes/cluster.h"
#include "lab/timeline/traffic_view.h"

namespace listcast::lab {

// Observes this machine's nodes and links from outside. It records their CPU time and real drops in
// the history, and keeps the last 2 s for target selection.
class TrafficSampler final : public TrafficView {
 public:
  // How often the owner calls take_sample.
  static constexpr double kIntervalS = 0.25;

  TrafficSampler(const Platform& platform, const ClusterLayout& layout, const Cluster& cluster,
                 const NodeProxy& proxy, const LoadGenerator& generator, EventRecorder& events);

  void take_sample();

  RecentTraffic get_recent_traffic() const override;
  std::optional<EndpointIndex> find_attachment(uint32_t participant) const override {
    return generator_.find_attachment(participant);
  }
  // Returns the mean number of cores that a local relay or gateway used in the last 2 s.
  double get_recent_core_count(EndpointIndex server) const;
  // Returns the mean rate of this machine's relay links between two sites in the last 2 s.
  double get_recent_bits_per_second(size_t from_site, size_t to_site) const;

 private:
  struct Sample {
    TimePoint time;
    std::vector<uint32_t> node_loads;
    std::vector<Duration> cpu_times;
    // [destination * server count + source]
    std::vector<uint32_t> link_loads;
    // Wrapping counts, [source site * site count + destination site]
    std::vector<uint32_t> site_link_bytes;
  };
  struct LinkTotals {
    uint32_t packet_count = 0;
    uint32_t dropped_count = 0;
    uint32_t gap_count = 0;
    TimePoint last_drop_time;
  };

  void record_directory_load(TimePoint now);
  void record_link_drops(TimePoint now);
  void record_socket_drops(TimePoint now);
  void record_starvation(TimePoint now);

  const Platform& platform_;
  const ClusterLayout& layout_;
  const Cluster& cluster_;
  const NodeProxy& proxy_;
  const LoadGenerator& generator_;
  EventRecorder& events_;
  std::deque<Sample> samples_;
  size_t sample_count_ = 0;
  // From gateways. It wraps.
  uint32_t directory_request_count_ = 0;
  // As of drop_sample_time_.
  std::vector<LinkTotals> link_totals_;
  std::vector<uint64_t> socket_drop_counts_;
  std::vector<uint32_t> server_loads_;
  std::vector<std::optional<Duration>> relay_wait_times_;
  TimePoint drop_sample_time_;
};

}  // namespace listcast::lab
