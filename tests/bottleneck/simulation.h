// Runs media and TCP flows through one emulated link, on simulated time.
#pragma once

#include <functional>
#include <map>

#include "emulation/link.h"
#include "tests/bottleneck/media_flow.h"
#include "tests/bottleneck/tcp_flow.h"

namespace listcast::bottleneck {

struct FlowConfig {
  std::optional<TcpAlgorithm> tcp_algorithm;  // Absent for a media flow
  Duration one_way_delay = 50ms;
  Duration start_time{};
  Duration end_time = Duration::max();
  // The flow ends once this many bytes have arrived.
  uint64_t size = UINT64_MAX;
};

struct Scenario {
  emulation::LinkConfig link;
  std::map<Duration, double> rate_changes;
  std::vector<FlowConfig> flows;
  Duration duration{};
};

struct Measurement {
  // Of each flow that ran throughout, without padding.
  std::vector<double> media_rates;
  std::vector<double> tcp_rates;
  // Of the media flows' packets. The delay includes the link's jitter.
  double queue_delay_p95_ms = 0;
  double loss_ratio = 0;
};

using ControllerFactory = std::function<std::unique_ptr<congestion::DelayController>()>;

class Simulation {
 public:
  Simulation(Scenario scenario, const ControllerFactory& create_controller, uint64_t seed);

  void run_until(Duration end_time);
  // Covers the packets that were sent in [start_time, end_time).
  Measurement measure_interval(Duration start_time, Duration end_time) const;
  const congestion::CongestionController& get_controller(size_t flow_index) const;

 private:
  struct FlowState {
    std::unique_ptr<Flow> flow;
    // A fair queue reports a drop before the earlier packets' results.
    std::vector<Transmission> packets;
    std::vector<bool> has_result;
    size_t reported_count = 0;
    uint64_t delivered_size = 0;
  };

  void record_result(uint64_t tag, std::optional<TimePoint> arrival_time);

  Scenario scenario_;
  emulation::Link link_;
  std::vector<FlowState> flows_;
  Duration elapsed_{};
};

}  // namespace listcast::bottleneck
