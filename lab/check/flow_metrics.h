// The metrics that are computed from flows.
#pragma once

#include <functional>
#include <vector>

#include "lab/check/attribution_metrics.h"
#include "lab/check/flow.h"
#include "lab/check/frame_metrics.h"

namespace listcast::lab::check {

// Accumulates one expectation over flows. Each thread has its own, and they are merged at the end.
// It ignores a metric that does not depend on flows.
class FlowAccumulator {
 public:
  FlowAccumulator(const RunModel& model, const Expectation& expectation);

  void add_flow(const Flow& flow);
  void merge(const FlowAccumulator& other);
  // For delivered_pps_per_relay_core this is the delivery count, and for attribution_delay_max_s
  // nothing: see get_flow_losses.
  Measurement get_measurement() const;
  const FlowLosses& get_flow_losses() const { return flow_losses_; }

 private:
  void add_deliveries(const Flow& flow, const IntervalSet& send_time);
  void add_delays(const Flow& flow, const IntervalSet& send_time);
  void add_sustained_loss(const Flow& flow);

  const RunModel* model_;
  const Expectation* expectation_;
  Measurement extreme_;  // The maximum, or the violation count.
  uint64_t expected_count_ = 0;
  uint64_t delivered_count_ = 0;
  double configured_loss_count_ = 0;
  FlowLosses flow_losses_;
  std::vector<double> flow_ratios_;
  DelayHistogram delays_;
  FrameAccumulator frames_;
};

// Calls `visit` with each time between deliveries of the packets sent in `send_time`.
void visit_gaps(const Flow& flow, const IntervalSet& send_time,
                const std::function<void(const Interval&)>& visit);

}  // namespace listcast::lab::check
