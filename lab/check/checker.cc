#include "lab/check/checker.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "lab/check/attribution_metrics.h"
#include "lab/check/call_history_metrics.h"
#include "lab/check/first_media.h"
#include "lab/check/flow_metrics.h"
#include "lab/check/gap_report.h"
#include "lab/check/load_metrics.h"
#include "lab/check/membership_metrics.h"
#include "lab/check/relay_losses.h"
#include "lab/history/parallel.h"

namespace listcast::lab::check {
namespace {

constexpr double kMaxLatenessMs = 2;
constexpr double kMaxOwnDropRatio = 0.0001;
constexpr std::string_view kStatusNames[] = {"pass", "fail", "not_exercised", "unsupported"};

// The results of one pass over the flows, with one accumulator per expectation.
struct FlowTotals {
  std::vector<FlowAccumulator> accumulators;
  GapReport gaps;
  RelayLosses relay_losses;
};

FlowTotals accumulate_flows(const RunModel& model, const DropIndex& drops, size_t thread_count) {
  FlowTotals totals{{}, GapReport(model), RelayLosses(model, drops)};
  for (const Expectation& expectation : model.get_scenario().expect) {
    totals.accumulators.emplace_back(model, expectation);
  }
  const FlowBuilder builder(model, thread_count);
  const std::deque<Member>& members = model.get_members();
  std::vector<FlowTotals> parts(thread_count, totals);
  history::run_in_parallel(thread_count, parts.size(), [&](size_t part) {
    for (size_t index = part; index < members.size(); index += parts.size()) {
      builder.visit_flows(members[index], [&](const Flow& flow) {
        for (FlowAccumulator& accumulator : parts[part].accumulators) accumulator.add_flow(flow);
        parts[part].gaps.add_flow(flow);
        parts[part].relay_losses.add_flow(flow);
      });
    }
  });
  for (const FlowTotals& part : parts) {
    for (size_t index = 0; index < totals.accumulators.size(); ++index) {
      totals.accumulators[index].merge(part.accumulators[index]);
    }
    totals.gaps.merge(part.gaps);
    totals.relay_losses.merge(part.relay_losses);
  }
  return totals;
}

Measurement measure_metric(const RunModel& model, const Expectation& expectation,
                           const FlowAccumulator& flows, const DropIndex& drops) {
  Measurement from_flows = flows.get_measurement();
  switch (expectation.metric) {
    case Metric::kFirstMediaP99Ms:
      return measure_first_media(model, expectation);
    case Metric::kParticipantsPerRelayCore:
    case Metric::kParticipantsPerServerCore:
      return measure_participants_per_core(model, expectation);
    case Metric::kDeliveredPpsPerRelayCore:
      return measure_deliveries_per_core(model, expectation, from_flows.value.value_or(0));
    case Metric::kMembershipApplyMaxMs:
      return measure_apply_delay(model, expectation);
    case Metric::kMembershipRegressionCount:
      return count_regressions(model, expectation);
    case Metric::kAcknowledgedChangeLossCount:
      return count_lost_changes(model, expectation);
    case Metric::kUnrequestedRemovalCount:
      return count_unrequested_removals(model, expectation);
    case Metric::kJoinAckP99Ms:
    case Metric::kMembershipReadP99Ms:
      return measure_success_delay(model, expectation);
    case Metric::kJoinResponseMaxMs:
      return measure_join_response(model, expectation);
    case Metric::kJoinAckWithoutMajorityCount:
      return count_acknowledged_joins(model, expectation);
    case Metric::kRefusedJoinAppliedCount:
      return count_applied_refusals(model, expectation);
    case Metric::kDirectoryPeakRequestsPerS:
      return measure_directory_peak(model, expectation);
    case Metric::kUplinkOfferedLoadRatioMax:
      return measure_uplink_load(model, expectation);
    case Metric::kRelayLinkOfferedLoadRatioMax:
      return measure_relay_link_load(model, expectation);
    case Metric::kClientDatagramsPerS:
    case Metric::kClientPeakDatagramsPerS:
    case Metric::kClientPeakDatagramRatio:
      return measure_client_datagrams(model, expectation);
    case Metric::kDisplacedParticipantCount:
      return count_displaced_participants(model, expectation);
    case Metric::kKeyframeRequestCount:
      return count_keyframe_requests(model, expectation);
    case Metric::kHomeLinkByteRatio:
      return measure_downlink_overhead(model, expectation);
    case Metric::kRelayLoadRatioMax:
      return measure_relay_imbalance(model, expectation);
    case Metric::kAttributionDelayMaxS:
      return measure_attribution_delay(model, expectation, drops, flows.get_flow_losses());
    case Metric::kMissingHistoryRowCount:
      return count_missing_history_rows(model, expectation);
    case Metric::kFalseHistoryRowCount:
      return count_false_history_rows(model, expectation, drops);
    case Metric::kFalseVerdictCount:
      return count_false_verdicts(model, expectation, drops);
    case Metric::kFalseBlameCount:
    case Metric::kAdjacentLinkBlameCount:
      return count_wrong_verdicts(model, expectation, drops);
    default:
      return from_flows;
  }
}

std::vector<std::string> find_invalidity_reasons(const history::History& history) {
  std::vector<std::string> reasons;
  for (const auto& error : history.get_events<history::RunError>()) {
    reasons.push_back(error.message);
  }
  const auto& components = history.get_events<history::Validity>();
  if (components.empty()) reasons.emplace_back("the history has no validity event");
  for (const history::Validity& part : components) {
    if (part.lateness_p99_ms > kMaxLatenessMs) {
      reasons.push_back(fmt::format("{} was {:.2f} ms late at p99; the limit is {} ms",
                                    part.component, part.lateness_p99_ms, kMaxLatenessMs));
    }
    if (part.dropped_count > kMaxOwnDropRatio * part.packet_count) {
      reasons.push_back(fmt::format("{} dropped {} of {} packets; the limit is 0.01%",
                                    part.component, part.dropped_count, part.packet_count));
    }
  }
  return reasons;
}

}  // namespace

Report check_history(const Scenario& scenario, const history::History& history,
                     size_t thread_count) {
  const RunModel model(scenario, history);
  DropIndex drops(model);
  const FlowTotals totals = accumulate_flows(model, drops, thread_count);
  Report report{find_invalidity_reasons(history), std::vector<CheckResult>(scenario.expect.size()),
                totals.gaps.format_json(), totals.relay_losses.get_loss_times()};
  drops.set_relay_loss_times(report.relay_loss_times);
  history::run_in_parallel(thread_count, scenario.expect.size(), [&](size_t index) {
    const Expectation& expectation = scenario.expect[index];
    const Measurement measurement =
        measure_metric(model, expectation, totals.accumulators[index], drops);
    report.checks[index] = {expectation.promise,  expectation.metric,
                            measurement.value,    get_status(expectation, measurement),
                            measurement.evidence, measurement.weight};
  });
  return report;
}

Report check_history(const Scenario& scenario, const std::filesystem::path& directory) {
  const size_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  Report report = check_history(scenario, history::History::read_directory(directory, thread_count),
                                thread_count);
  const std::filesystem::path path = directory / "gaps.json";
  if (!(std::ofstream(path) << report.gap_report << '\n' << std::flush)) {
    throw std::runtime_error("cannot write " + path.string());
  }
  return report;
}

Status get_status(const Expectation& expectation, const Measurement& measurement) {
  if (!measurement.is_supported) return Status::kUnsupported;
  if (!measurement.value) return Status::kNotExercised;
  const double value = *measurement.value;
  const Comparison comparison = expectation.comparison;
  const bool is_met = comparison == Comparison::kReport || value == expectation.threshold ||
                      (comparison == Comparison::kAtMost && value < expectation.threshold) ||
                      (comparison == Comparison::kAtLeast && value > expectation.threshold);
  return is_met ? Status::kPass : Status::kFail;
}

bool is_punctual(const history::Validity& part) {
  return part.lateness_p99_ms <= kMaxLatenessMs &&
         part.dropped_count <= kMaxOwnDropRatio * part.packet_count;
}

bool is_success(const Report& report) {
  return report.invalidity_reasons.empty() &&
         std::ranges::all_of(
             report.checks, [](const CheckResult& check) { return check.status == Status::kPass; });
}

std::string format_summary(const Report& report) {
  std::string text;
  for (const CheckResult& check : report.checks) {
    text += fmt::format("{:<13} {:<5} {:<35} {:>10}  {}\n",
                        kStatusNames[static_cast<size_t>(check.status)], check.promise,
                        get_name(check.metric),
                        check.value ? fmt::format("{:.6g}", *check.value) : "-", check.evidence);
  }
  for (const std::string& reason : report.invalidity_reasons) text += "invalid: " + reason + "\n";
  return text;
}

// JSON has no infinity, so the library writes it as null.
std::string format_result_line(const Report& report) {
  auto checks = nlohmann::ordered_json::array();
  for (const CheckResult& check : report.checks) {
    nlohmann::ordered_json value;
    if (check.value) {
      const bool is_integer =
          std::abs(*check.value) < 1e15 && std::floor(*check.value) == *check.value;
      value = *check.value;
      if (is_integer) value = static_cast<int64_t>(*check.value);
    }
    checks.push_back({{"promise", check.promise},
                      {"metric", get_name(check.metric)},
                      {"value", value},
                      {"status", kStatusNames[static_cast<size_t>(check.status)]}});
  }
  return nlohmann::ordered_json{{"valid", report.invalidity_reasons.empty()}, {"checks", checks}}
      .dump();
}

}  // namespace listcast::lab::check
