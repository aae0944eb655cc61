#include "lab/timing/timing_report.h"

#include <fmt/format.h>

#include "lab/timing/resource_use.h"

namespace listcast::lab::timing {
namespace {

using check::Interval;
using check::kNever;

// By TaskKind.
constexpr std::array kTaskNames{"node start",
                                "join",
                                "connection",
                                "first media",
                                "membership change",
                                "failover",
                                "other move",
                                "audio gap, faulted flows",
                                "audio gap, other flows",
                                "added delay"};

// One kind of task in one phase, on all machines.
struct Row {
  int64_t get_finish_ns(size_t percent) const {
    return finishes[check::get_percentile_index(finishes.size(), percent)].first;
  }

  TaskTimes total;
  // When each machine finished, and its index, in ascending order.
  std::vector<std::pair<int64_t, size_t>> finishes;
  std::map<size_t, uint64_t> task_counts;
};
using Rows = std::map<std::pair<size_t, TaskKind>, Row>;

Rows merge_rows(const std::map<size_t, PhaseTimes>& times) {
  Rows rows;
  for (const auto& [machine, phases] : times) {
    for (const auto& [key, part] : phases) {
      Row& row = rows[key];
      row.total.merge(part);
      row.finishes.emplace_back(part.last_end_ns, machine);
      row.task_counts[machine] = part.durations.count_durations();
    }
  }
  for (auto& [key, row] : rows) std::ranges::sort(row.finishes);
  return rows;
}

// The other kinds go on throughout a phase.
bool has_finish(TaskKind kind) {
  return kind <= TaskKind::kFaultedAudioGap && kind != TaskKind::kMembershipChange;
}

std::string get_phase_name(const Scenario& scenario, size_t phase) {
  return phase == 0 ? "setup" : scenario.phases[phase - 1].name;
}

std::string format_milliseconds(int64_t duration_ns) {
  if (duration_ns >= kNever) return "never";
  const double milliseconds = check::to_milliseconds(duration_ns);
  return fmt::format("{:.{}f}", milliseconds, milliseconds < 100 ? 1 : 0);
}

std::string format_finish(const Row& row, size_t percent) {
  const int64_t finish_ns = row.get_finish_ns(percent);
  if (finish_ns >= kNever) return "never";
  return fmt::format("{:.2f}", check::to_seconds(finish_ns - row.total.first_start_ns));
}

std::string format_tasks(const Scenario& scenario, const Rows& rows) {
  std::string text =
      "| Phase | Task | Count | Median, ms | p99 | Slowest | Link delay alone: median, p99 | "
      "Machines | Done after, s: 50% | 90% | Last "
      "|\n|---|---|---|---|---|---|---|---|---|---|---|\n";
  for (const auto& [key, row] : rows) {
    const auto& [durations, limits] = std::tie(row.total.durations, row.total.limits);
    text += fmt::format(
        "| {} | {} | {} | {} | {} | {} | {} | {} | {} |\n", get_phase_name(scenario, key.first),
        kTaskNames[static_cast<size_t>(key.second)], durations.count_durations(),
        format_milliseconds(durations.get_percentile_ns(50)),
        format_milliseconds(durations.get_percentile_ns(99)),
        format_milliseconds(durations.get_percentile_ns(100)),
        limits.counts.empty() || limits.get_percentile_ns(100) == 0
            ? ""
            : fmt::format("{}, {}", format_milliseconds(limits.get_percentile_ns(50)),
                          format_milliseconds(limits.get_percentile_ns(99))),
        row.finishes.size(),
        has_finish(key.second) ? fmt::format("{} | {} | {}", format_finish(row, 50),
                                             format_finish(row, 90), format_finish(row, 100))
                               : " | | ");
  }
  return text;
}

std::string format_last_machines(const Scenario& scenario, const Rows& rows,
                                 const history::History& history) {
  std::map<std::string, size_t> node_machines;
  for (const auto& start : history.get_events<history::NodeStart>())
    node_machines[start.node] = start.machine;
  std::string text =
      "| Phase | Task | Last machine | Its tasks; the median machine's | Its last task | "
      "That task's node |\n|---|---|---|---|---|---|\n";
  for (const auto& [key, row] : rows) {
    if (!has_finish(key.second)) continue;
    const Interval time{row.total.first_start_ns, row.total.last_end_ns};
    const size_t machine = row.finishes.back().second;
    std::vector<double> counts;
    counts.reserve(row.task_counts.size());
    for (const auto& [other, count] : row.task_counts) counts.push_back(count);
    const auto node = node_machines.find(row.total.last_node);
    text += fmt::format(
        "| {} | {} | {} | {}; {} | {} | {} |\n", get_phase_name(scenario, key.first),
        kTaskNames[static_cast<size_t>(key.second)], describe_machine(history, machine, time),
        row.task_counts.at(machine), *check::get_percentile(counts, 50), row.total.last_task,
        node == node_machines.end()
            ? ""
            : fmt::format("{} on {}", node->first, describe_machine(history, node->second, time)));
  }
  return text;
}

// A part of the setup lasts until 90% of the machines have finished it.
std::vector<Period> list_periods(const Scenario& scenario, const Rows& rows) {
  std::vector<Period> periods;
  for (const auto& [kind, name] : {std::pair(TaskKind::kNodeStart, "setup: node start"),
                                   std::pair(TaskKind::kJoin, "setup: join")}) {
    if (const auto row = rows.find({0, kind}); row != rows.end())
      periods.push_back({name, {row->second.total.first_start_ns, row->second.get_finish_ns(90)}});
  }
  for (const Phase& phase : scenario.phases) {
    periods.push_back(
        {phase.name,
         {check::convert_seconds(phase.window.from_s), check::convert_seconds(phase.window.to_s)}});
  }
  return periods;
}

}  // namespace

std::string format_timing_report(const Scenario& scenario,
                                 const std::map<size_t, PhaseTimes>& times,
                                 const history::History& history) {
  const Rows rows = merge_rows(times);
  const std::vector<Period> periods = list_periods(scenario, rows);
  return fmt::format("{}\n{}\n{}\n{}\n{}\n", format_tasks(scenario, rows),
                     format_process_use(history, periods), format_machine_use(history, periods),
                     format_link_use(history, periods),
                     format_last_machines(scenario, rows, history));
}

}  // namespace listcast::lab::timing
