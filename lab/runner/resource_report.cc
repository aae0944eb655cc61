#include "lab/runner/resource_report.h"

#include <fmt/format.h>

#include "io/process_resources.h"

namespace listcast::lab {

history::Validity report_validity(std::FILE* file, const std::string& component,
                                  const std::vector<EmulatorThread*>& threads, double duration_s) {
  EmulatorStatistics total;
  Duration max_timer_lateness{};
  for (const EmulatorThread* thread : threads) {
    total.add_statistics(thread->get_statistics());
    max_timer_lateness = std::max(max_timer_lateness, thread->get_max_timer_lateness());
  }
  const double lateness_p99_ms = to_milliseconds(total.get_lateness(0.99));
  fmt::print(
      file,
      "{}: {} threads, {:.2f} cores, {:.0f} datagrams/s, {} dropped, lateness p50 {:.2f} ms, "
      "p99 {:.2f} ms, p99.9 {:.2f} ms, timers at most {:.2f} s\n",
      component, threads.size(), to_seconds(total.cpu_time) / duration_s,
      total.packet_count / duration_s, total.dropped_count,
      to_milliseconds(total.get_lateness(0.5)), lateness_p99_ms,
      to_milliseconds(total.get_lateness(0.999)), to_seconds(max_timer_lateness));
  return {component, lateness_p99_ms, total.packet_count, total.dropped_count};
}

NodeUsage::NodeUsage(const ClusterLayout& layout, const Cluster& cluster) {
  const auto add_process = [&](const std::string& role, const Node* process) {
    if (process) processes_[role].emplace_back(process, process->read_cpu_time().value_or(0ns));
  };
  for (EndpointIndex node = 0; node < layout.nodes.size(); ++node) {
    add_process(get_name(layout.nodes[node].role), cluster.find_process(node));
  }
  add_process("monitor", cluster.find_monitor());
}

void NodeUsage::print_usage(std::FILE* file, double elapsed_s) const {
  for (const auto& [role, processes] : processes_) {
    size_t running_count = 0;
    double core_count = 0;
    double max_core_count = 0;
    size_t max_resident_bytes = 0;
    for (const auto& [process, initial_cpu_time] : processes) {
      const std::optional<Duration> cpu_time = process->read_cpu_time();
      if (!cpu_time) continue;
      // A restart resets the CPU time, so the figure of a restarted node is too low.
      const double cores = to_seconds(std::max(*cpu_time - initial_cpu_time, 0ns)) / elapsed_s;
      ++running_count;
      core_count += cores;
      max_core_count = std::max(max_core_count, cores);
      max_resident_bytes = std::max(max_resident_bytes, process->read_resident_bytes().value_or(0));
    }
    if (running_count == 0) continue;
    fmt::print(file, "{}: {} running, {:.2f} cores, at most {:.2f} cores and {} MiB each\n", role,
               running_count, core_count, max_core_count, max_resident_bytes >> 20);
  }
  fmt::print(file, "lab: {} MiB\n", io::read_resident_bytes(getpid()) >> 20);
}

}  // namespace listcast::lab
