#include "lab/summary/call_results.h"

#include "lab/check/flow_metrics.h"

namespace listcast::lab {

bool is_call_quality(Metric metric) {
  return metric <= Metric::kDeliveryGapMaxMs || check::is_frame_metric(metric);
}

std::vector<CallResult> measure_calls(const Scenario& scenario, const history::History& history,
                                      size_t thread_count) {
  const check::RunModel model(scenario, history);
  const check::FlowBuilder builder(model, thread_count);
  std::vector<CallResult> results;
  for (const auto& call : history.get_events<history::Call>()) {
    std::map<size_t, check::FlowAccumulator> accumulators;
    CallResult result;
    for (const check::Member* member : model.get_call_members(call.call)) {
      result.relays.merge(model.get_faults().get_used_servers(member->get_participant(), {}));
      builder.visit_flows(*member, [&](const check::Flow& flow) {
        for (size_t index = 0; index < scenario.expect.size(); ++index) {
          if (!is_call_quality(scenario.expect[index].metric)) continue;
          accumulators.try_emplace(index, model, scenario.expect[index])
              .first->second.add_flow(flow);
        }
      });
    }
    if (accumulators.empty()) continue;
    result.measurements.resize(scenario.expect.size());
    for (const auto& [index, accumulator] : accumulators) {
      result.measurements[index] = accumulator.get_measurement();
      result.measurements[index].evidence.clear();
    }
    results.push_back(std::move(result));
  }
  return results;
}

}  // namespace listcast::lab
