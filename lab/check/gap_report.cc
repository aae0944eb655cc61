#include "lab/check/gap_report.h"

#include <nlohmann/json.hpp>

#include "lab/check/flow_metrics.h"

namespace listcast::lab::check {
namespace {

// Three frame intervals at 30 fps. Shorter gaps occur without any fault.
constexpr int64_t kNotableGapNs = 100 * kMillisecond;
// A gap starts at the last delivery, which can precede the fault by one frame interval.
constexpr int64_t kLeadNs = 70 * kMillisecond;

double get_length_ms(const Interval& gap) {
  return to_milliseconds(gap.to - gap.from);
}

}  // namespace

GapReport::GapReport(const RunModel& model) : model_(&model) {
  for (const auto& fault : model.get_history().get_events<history::AppliedFault>()) {
    if (std::ranges::any_of(steps_,
                            [&](const Step& step) { return step.fault->fault == fault.fault; })) {
      continue;
    }
    if (!steps_.empty()) steps_.back().period.to = fault.time_ns - kLeadNs - 1;
    steps_.push_back({&fault, {fault.time_ns - kLeadNs, kNever}});
  }
}

void GapReport::add_flow(const Flow& flow) {
  const Scenario& scenario = model_->get_scenario();
  if (steps_.empty() || !has_gap_metric(scenario, flow)) return;
  std::map<Step*, Interval> longest_gaps;
  visit_gaps(flow, flow.expected_time, [&](const Interval& gap) {
    if (gap.to - gap.from < kNotableGapNs) return;
    for (Step& step : steps_) {
      if (!step.period.contains(gap.from)) continue;
      Interval& longest = longest_gaps.try_emplace(&step, gap).first->second;
      if (get_length_ms(gap) > get_length_ms(longest)) longest = gap;
    }
  });
  const size_t from_site = flow.sender->participant->site;
  const size_t to_site = flow.receiver->participant->site;
  const auto& delays_ms = scenario.inter_site_one_way_delay_ms;
  for (const auto& [step, gap] : longest_gaps) {
    step->gaps.push_back(
        {gap, delays_ms[from_site][to_site] + delays_ms[to_site][from_site], format_flow(flow)});
  }
}

void GapReport::merge(const GapReport& other) {
  for (size_t index = 0; index < steps_.size(); ++index) {
    const std::vector<FlowGap>& gaps = other.steps_[index].gaps;
    steps_[index].gaps.insert(steps_[index].gaps.end(), gaps.begin(), gaps.end());
  }
}

std::string GapReport::format_json() const {
  auto report = nlohmann::ordered_json::array();
  for (const Step& step : steps_) {
    const Fault& fault = model_->get_scenario().faults[step.fault->fault];
    nlohmann::ordered_json entry = {
        {"fault", step.fault->fault},        {"id", fault.id},
        {"action", get_name(fault.action)},  {"time_s", to_seconds(step.fault->time_ns)},
        {"nodes", step.fault->target.nodes}, {"affected_flow_count", step.gaps.size()}};
    std::vector<double> lengths_ms;
    Measurement longest;
    Measurement excess;
    for (const FlowGap& flow : step.gaps) {
      lengths_ms.push_back(get_length_ms(flow.gap));
      longest.keep_maximum(lengths_ms.back(), [&] { return flow.flow; });
      excess.keep_maximum(lengths_ms.back() - flow.round_trip_ms, [&] { return flow.flow; });
    }
    entry["gap_p50_ms"] = get_percentile(lengths_ms, 50).value_or(0);
    entry["gap_p99_ms"] = get_percentile(lengths_ms, 99).value_or(0);
    entry["gap_max_ms"] = longest.value.value_or(0);
    entry["gap_max_flow"] = longest.evidence;
    entry["gap_minus_round_trip_max_ms"] = excess.value.value_or(0);
    entry["gap_minus_round_trip_max_flow"] = excess.evidence;
    report.push_back(std::move(entry));
  }
  return report.dump(1);
}

}  // namespace listcast::lab::check
