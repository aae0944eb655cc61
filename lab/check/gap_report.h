// The delivery gaps that each fault caused, for gaps.json.
#pragma once

#include <string>
#include <vector>

#include "lab/check/flow.h"

namespace listcast::lab::check {

// Each thread has its own, and they are merged at the end.
class GapReport {
 public:
  explicit GapReport(const RunModel& model);

  void add_flow(const Flow& flow);
  void merge(const GapReport& other);
  std::string format_json() const;

 private:
  struct FlowGap {
    Interval gap;
    double round_trip_ms;  // Between the sites of the flow's ends.
    std::string flow;
  };
  struct Step {
    const history::AppliedFault* fault;
    Interval period;            // Gaps that start in it are charged to this step.
    std::vector<FlowGap> gaps;  // The longest one of each flow that has a notable one.
  };

  const RunModel* model_;
  std::vector<Step> steps_;
};

}  // namespace listcast::lab::check
