#include "lab/runner/load_log.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "io/clock.h"

namespace listcast::lab {

LoadLog::LoadLog(const std::filesystem::path& path, const ClusterLayout& layout,
                 const Cluster& cluster, std::vector<EmulatorThread*> generator_threads,
                 std::vector<EmulatorThread*> proxy_threads)
    : file_(path),
      row_time_(io::read_clock()),
      emulators_{{{std::move(generator_threads)}, {std::move(proxy_threads)}}} {
  // By NodeRole.
  constexpr std::array<unsigned, 3> kColumnIndexes{0, 3, 1};
  for (EndpointIndex node = 0; node < layout.nodes.size(); ++node) {
    processes_.push_back(
        {cluster.find_process(node), kColumnIndexes[static_cast<size_t>(layout.nodes[node].role)]});
  }
  processes_.push_back({cluster.find_monitor(), 2});
  std::erase_if(processes_, [](const Process& entry) { return entry.process == nullptr; });
  file_ << "time_s\tgenerator_cores\tgenerator_datagrams_per_s\tgenerator_late_percent\t"
           "proxy_cores\tproxy_datagrams_per_s\tproxy_late_percent\t"
           "relay_cores\tdirectory_cores\tmonitor_cores\tgateway_cores\n";
}

std::optional<TimePoint> LoadLog::write_due_row(std::optional<TimePoint> origin) {
  const TimePoint now = io::read_clock();
  if (now < row_time_ + 1s) return {};
  const TimePoint start_time = row_time_;
  bool has_stalled = false;
  const double elapsed_s = to_seconds(now - std::exchange(row_time_, now));
  file_ << (origin ? fmt::format("{:.1f}", to_seconds(now - *origin)) : "setup");
  for (Emulator& emulator : emulators_) {
    EmulatorTotals change;
    for (EmulatorThread* thread : emulator.threads) change.add_totals(thread->read_totals());
    change.add_totals(std::exchange(emulator.totals, change), -1);
    has_stalled |= 10 * change.late_count > change.timed_count;
    file_ << fmt::format("\t{:.2f}\t{:.0f}\t{:.2f}", to_seconds(change.cpu_time) / elapsed_s,
                         change.packet_count / elapsed_s,
                         100.0 * change.late_count / std::max<uint64_t>(change.timed_count, 1));
  }
  std::array<double, 4> core_counts{};
  for (Process& entry : processes_) {
    const Duration cpu_time = entry.process->read_cpu_time().value_or(0ns);
    const Duration previous_time = std::exchange(entry.cpu_time, cpu_time);
    // A restart resets the CPU time.
    core_counts[entry.column_index] +=
        to_seconds(cpu_time < previous_time ? cpu_time : cpu_time - previous_time) / elapsed_s;
  }
  file_ << fmt::format("\t{:.2f}\n", fmt::join(core_counts, "\t")) << std::flush;
  return has_stalled ? std::optional(start_time) : std::nullopt;
}

}  // namespace listcast::lab
