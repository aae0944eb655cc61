#include "lab/summary/machine_summary.h"

#include <set>

namespace listcast::lab {
namespace {

using check::Interval;
using check::IntervalSet;
using check::kSecond;
using history::History;
using history::Hop;
using Events = std::vector<history::Event>;

constexpr int64_t kLoadIntervalNs = kSecond / 4;
constexpr int64_t kCpuIntervalNs = 2 * kSecond;
constexpr int64_t kVerdictIntervalNs = 2 * kSecond;
// A drop justifies verdicts for 20 s, so this rounding of its time changes little.
constexpr int64_t kLossIntervalNs = 5 * kSecond;

int64_t round_down(int64_t time_ns, int64_t interval_ns) {
  return time_ns - (time_ns % interval_ns + interval_ns) % interval_ns;
}

int64_t round_up(int64_t time_ns, int64_t interval_ns) {
  return -round_down(-time_ns, interval_ns);
}

template <typename... Types>
void copy_events(const History& history, Events& events) {
  (std::ranges::copy(history.get_events<Types>(), std::back_inserter(events)), ...);
}

template <typename Sample>
void add_loads(const History& history, uint64_t Sample::*amount, Events& events) {
  std::map<int64_t, uint64_t> totals;
  for (const Sample& sample : history.get_events<Sample>()) {
    totals[round_up(sample.time_ns, kLoadIntervalNs)] += sample.*amount;
  }
  for (const auto& [time_ns, total] : totals) events.emplace_back(Sample{time_ns, total});
}

// Keeps the first event of each key in each `interval_ns`.
template <typename Type, typename GetKey>
void thin_events(const History& history, int64_t interval_ns, GetKey get_key, Events& events) {
  std::set<std::pair<int64_t, std::invoke_result_t<GetKey, const Type&>>> kept;
  for (const Type& event : history.get_events<Type>()) {
    if (kept.emplace(round_down(event.time_ns, interval_ns), get_key(event)).second) {
      events.emplace_back(event);
    }
  }
}

// Attribution needs the samples of the faulted links. Blame only needs to know when a hop lost.
void add_drops(const History& history, const std::map<std::string, IntervalSet>& relay_loss_times,
               Events& events) {
  std::set<Hop> faulted_hops;
  for (const auto& fault : history.get_events<history::AppliedFault>()) {
    faulted_hops.insert(fault.hops.begin(), fault.hops.end());
  }
  std::map<Hop, IntervalSet> loss_times;
  const auto add_loss = [&](const Hop& hop, const Interval& interval) {
    loss_times[hop].add(
        {round_down(interval.from, kLossIntervalNs), round_up(interval.to, kLossIntervalNs)});
  };
  for (const auto& sample : history.get_events<history::HopSample>()) {
    if (faulted_hops.contains(sample.hop)) {
      events.emplace_back(sample);
    } else if (sample.dropped_count > 0) {
      add_loss(sample.hop, {sample.from_ns, sample.time_ns});
    }
  }
  for (const auto& loss : history.get_events<history::ObservedLoss>()) {
    for (const Hop& hop : loss.hops) add_loss(hop, {loss.from_ns, loss.time_ns});
  }
  for (const auto& [relay, times] : relay_loss_times) {
    for (const Interval& interval : times) add_loss({history::HopKind::kRelay, 0, relay}, interval);
  }
  std::map<std::pair<int64_t, int64_t>, std::vector<Hop>> hops_by_interval;
  for (const auto& [hop, times] : loss_times) {
    for (const Interval& interval : times)
      hops_by_interval[{interval.from, interval.to}].push_back(hop);
  }
  for (auto& [interval, hops] : hops_by_interval) {
    events.emplace_back(history::ObservedLoss{interval.second, interval.first, std::move(hops)});
  }
}

}  // namespace

MachineSummary summarize_history(const Scenario& scenario, size_t machine, const History& history,
                                 size_t thread_count) {
  MachineSummary summary{machine};
  Events& events = summary.events;
  check::Report report;
  if (!history.get_events<history::Participant>().empty()) {
    report = check::check_history(scenario, history, thread_count);
    summary.calls = measure_calls(scenario, history, thread_count);
  }
  for (const check::CheckResult& result : report.checks) {
    summary.measurements.push_back({result.value, result.evidence,
                                    result.status != check::Status::kUnsupported, result.weight});
  }
  if (!scenario.phases.empty())
    summary.times = timing::measure_task_times(scenario, history, thread_count);
  copy_events<history::NodeStart, history::MachineLoad, history::ProcessLoad, history::LinkLoad>(
      history, events);
  if (machine == 0) copy_events<history::Node, history::AppliedFault>(history, events);
  copy_events<history::Validity, history::RunError, history::Stall, history::BottleneckSample,
              history::DiscardSample, history::Starvation, history::DiscardVerdict>(history,
                                                                                    events);
  add_loads(history, &history::DirectoryLoad::request_count, events);
  add_loads(history, &history::ClientLoad::datagram_count, events);
  thin_events<history::CpuSample>(
      history, kCpuIntervalNs, [](const auto& sample) { return sample.node; }, events);
  thin_events<history::VerdictPoll>(
      history, kVerdictIntervalNs, [](const auto& /*poll*/) { return 0; }, events);
  thin_events<history::Verdict>(
      history, kVerdictIntervalNs,
      [](const auto& verdict) { return std::pair(verdict.hop, verdict.is_loss); }, events);
  add_drops(history, report.relay_loss_times, events);
  return summary;
}

}  // namespace listcast::lab
