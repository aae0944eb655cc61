#include "lab/summary/merge.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "lab/timing/timing_report.h"

namespace listcast::lab {
namespace {

using check::Measurement;

// The measurements of one machine or one call.
struct Part {
  size_t machine;
  const std::vector<Measurement>* measurements;
};

constexpr size_t kMaxListedCount = 10;

enum class Aggregation : uint8_t {
  kSum,
  kWorst,
  kWeightedMean,
  // Measured on the events of all summaries together.
  kEvents,
  // It needs the whole history.
  kUnsupported,
};

Aggregation get_aggregation(const Expectation& expectation) {
  using enum Metric;
  switch (expectation.metric) {
    case kDeliveryRatio:
    case kExcessLossPercent:
    case kDecodableFrameRatio:
    case kFreezeCountPerMinute:
    case kDeliveredVideoMbps:
      return Aggregation::kWeightedMean;
    case kAttributionDelayMaxS:
      return expectation.filter.lossy_home_link_class ? Aggregation::kUnsupported
                                                      : Aggregation::kEvents;
    case kFalseBlameCount:
    case kAdjacentLinkBlameCount:
    case kDirectoryPeakRequestsPerS:
    case kClientDatagramsPerS:
    case kClientPeakDatagramsPerS:
    case kClientPeakDatagramRatio:
    case kRelayLoadRatioMax:
    case kRelayLinkOfferedLoadRatioMax:
      return Aggregation::kEvents;
    case kParticipantsPerRelayCore:
    case kParticipantsPerServerCore:
    case kDeliveredPpsPerRelayCore:
    case kMissingHistoryRowCount:
    case kFalseHistoryRowCount:
    case kFalseVerdictCount:
      return Aggregation::kUnsupported;
    default:
      return get_name(expectation.metric).ends_with("_count") ? Aggregation::kSum
                                                              : Aggregation::kWorst;
  }
}

bool is_higher_better(Metric metric) {
  using enum Metric;
  return metric == kDeliveryRatio || metric == kFlowDeliveryRatioP1 ||
         metric == kDecodableFrameRatio || metric == kDeliveredVideoMbps;
}

Measurement aggregate_measurements(const std::vector<Part>& parts, size_t index,
                                   const Expectation& expectation) {
  const Aggregation aggregation = get_aggregation(expectation);
  if (aggregation == Aggregation::kUnsupported) return {.is_supported = false};
  const double sign = is_higher_better(expectation.metric) ? -1 : 1;
  Measurement worst;
  std::optional<Measurement> unmeasured;
  double sum = 0;
  double weight = 0;
  for (const Part& source : parts) {
    const Measurement& part = source.measurements->at(index);
    const auto describe = [&] {
      return part.evidence.empty() ? ""
                                   : fmt::format("machine {}: {}", source.machine, part.evidence);
    };
    if (!part.value) {
      // A count that one machine could not take prevents a pass.
      if (aggregation == Aggregation::kSum || !part.is_supported)
        unmeasured = Measurement{{}, describe(), part.is_supported};
      continue;
    }
    worst.keep_maximum(sign * *part.value, describe);
    sum += *part.value * (aggregation == Aggregation::kWeightedMean ? part.weight : 1);
    weight += part.weight;
  }
  if (!worst.value || (aggregation == Aggregation::kSum && sum == 0 && unmeasured))
    return unmeasured.value_or(Measurement());
  if (aggregation == Aggregation::kSum) return {sum, worst.evidence};
  return {aggregation == Aggregation::kWeightedMean ? sum / weight : sign * *worst.value,
          worst.evidence};
}

check::CheckResult check_calls(const std::vector<Part>& parts, size_t index,
                               const Expectation& expectation) {
  const Measurement measurement = aggregate_measurements(parts, index, expectation);
  return {expectation.promise, expectation.metric, measurement.value,
          check::get_status(expectation, measurement), measurement.evidence};
}

bool is_late(const MachineSummary& summary) {
  return std::ranges::any_of(summary.events, [](const history::Event& event) {
    const auto* validity = std::get_if<history::Validity>(&event);
    return validity != nullptr && !check::is_punctual(*validity);
  });
}

std::string describe_stalls(const Scenario& scenario, const history::History& history) {
  std::map<int64_t, std::vector<size_t>> machines_by_second;
  for (const auto& stall : history.get_events<history::Stall>()) {
    if (stall.time_ns < 0 || stall.from_ns > check::convert_seconds(scenario.duration_s)) continue;
    machines_by_second[stall.time_ns / check::kSecond].push_back(stall.machine);
  }
  std::string text;
  for (auto& [second, machines] : machines_by_second) {
    const size_t count = machines.size();
    machines.resize(std::min(count, kMaxListedCount));
    text += fmt::format("at {} s, {} machines stalled: {}{}\n", second, count,
                        fmt::join(machines, " "), count > machines.size() ? " ..." : "");
  }
  return text;
}

// Checks the calls of which neither the participants nor any relay were on a late machine.
std::string describe_punctual_calls(const Scenario& scenario,
                                    const std::vector<MachineSummary>& summaries) {
  std::set<size_t> late_machines;
  std::set<std::string> late_relays;
  for (const MachineSummary& summary : summaries) {
    if (!is_late(summary)) continue;
    late_machines.insert(summary.machine);
    for (const history::Event& event : summary.events) {
      if (const auto* sample = std::get_if<history::CpuSample>(&event))
        late_relays.insert(sample->node);
    }
  }
  if (late_machines.empty()) return "";
  size_t call_count = 0;
  std::vector<Part> punctual_calls;
  for (const MachineSummary& summary : summaries) {
    call_count += summary.calls.size();
    for (const CallResult& call : summary.calls) {
      if (!late_machines.contains(summary.machine) &&
          std::ranges::none_of(
              call.relays, [&](const std::string& relay) { return late_relays.contains(relay); })) {
        punctual_calls.push_back({summary.machine, &call.measurements});
      }
    }
  }
  check::Report report;
  for (size_t index = 0; index < scenario.expect.size() && !punctual_calls.empty(); ++index) {
    if (!is_call_quality(scenario.expect[index].metric)) continue;
    report.checks.push_back(check_calls(punctual_calls, index, scenario.expect[index]));
  }
  return fmt::format(
      "{} of {} machines were late or dropped datagrams. {} of {} calls with media used none of "
      "them:\n{}All calls:\n",
      late_machines.size(), summaries.size(), punctual_calls.size(), call_count,
      check::format_summary(report));
}

std::vector<std::string> find_merge_errors(const Scenario& scenario,
                                           const std::vector<MachineSummary>& summaries) {
  std::set<size_t> missing_machines;
  for (size_t machine = 0; machine < scenario.environment.machine_count; ++machine)
    missing_machines.insert(machine);
  for (const MachineSummary& summary : summaries) {
    if (missing_machines.erase(summary.machine) == 0 ||
        (!summary.measurements.empty() && summary.measurements.size() != scenario.expect.size()) ||
        (!summary.times.empty() && summary.times.rbegin()->first.first > scenario.phases.size())) {
      throw std::runtime_error(fmt::format(
          "the summary of machine {} is repeated, or is of another scenario", summary.machine));
    }
  }
  std::vector<std::string> errors;
  if (!missing_machines.empty()) {
    errors.push_back(
        fmt::format("there is no summary of machines {}", fmt::join(missing_machines, ", ")));
  }
  if (std::ranges::count(scenario.churn_events, ChurnOperation::kMoveToOtherCall,
                         &ChurnEvent::operation) > 0) {
    errors.emplace_back("move_to_other_call spreads calls over machines; check the whole history");
  }
  return errors;
}

}  // namespace

MergedReport merge_summaries(const Scenario& scenario,
                             const std::vector<MachineSummary>& summaries) {
  const std::vector<std::string> errors = find_merge_errors(scenario, summaries);
  history::History history;
  for (const std::string& error : errors) history.add_event(history::RunError{error});
  std::vector<Part> machines;
  std::map<size_t, timing::PhaseTimes> times;
  for (const MachineSummary& summary : summaries) {
    times[summary.machine] = summary.times;
    if (!summary.measurements.empty()) machines.push_back({summary.machine, &summary.measurements});
    for (const history::Event& event : summary.events) history.add_event(event);
  }
  history.sort_events();

  MergedReport merged{
      check::check_history(scenario, history, 1),
      describe_stalls(scenario, history) + describe_punctual_calls(scenario, summaries)};
  if (!scenario.phases.empty())
    merged.notes = timing::format_timing_report(scenario, times, history) + merged.notes;
  for (size_t index = 0; index < scenario.expect.size(); ++index) {
    const Expectation& expectation = scenario.expect[index];
    if (get_aggregation(expectation) == Aggregation::kEvents) continue;
    merged.report.checks[index] = check_calls(machines, index, expectation);
  }
  std::vector<std::string>& reasons = merged.report.invalidity_reasons;
  if (const size_t count = reasons.size(); count > kMaxListedCount) {
    reasons.resize(kMaxListedCount);
    reasons.push_back(fmt::format("and {} more reasons", count - kMaxListedCount));
  }
  return merged;
}

std::vector<MachineSummary> load_summaries(const std::filesystem::path& directory) {
  std::vector<MachineSummary> summaries;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.path().native().ends_with(kSummarySuffix))
      summaries.push_back(load_summary(entry.path()));
  }
  std::ranges::sort(summaries, {}, &MachineSummary::machine);
  return summaries;
}

}  // namespace listcast::lab
