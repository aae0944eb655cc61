#include "lab/timing/resource_use.h"

#include <fmt/format.h>

#include <map>
#include <numeric>

namespace listcast::lab::timing {
namespace {

using check::Interval;
using history::MachineLoad;
using history::ProcessLoad;

// The mean rates of some counters over the part of a period that their samples cover.
template <typename Sample>
class Rates {
 public:
  void add_sample(const Sample& sample, const Interval& time) {
    const Interval part = time.intersect({sample.from_ns, sample.time_ns});
    if (part.to <= part.from) return;
    parts_.emplace_back(
        &sample, static_cast<double>(part.to - part.from) / (sample.time_ns - sample.from_ns));
    covered_ns_ += part.to - part.from;
  }

  bool is_empty() const { return parts_.empty(); }

  // Per nanosecond, so the rate of a CPU time is a number of cores.
  double get_rate(int64_t Sample::*counter) const {
    double sum = 0;
    for (const auto& [sample, share] : parts_) sum += share * (sample->*counter);
    return is_empty() ? 0 : sum / covered_ns_;
  }

  int64_t get_maximum(int64_t Sample::*value) const {
    int64_t maximum = 0;
    for (const auto& [sample, share] : parts_) maximum = std::max(maximum, sample->*value);
    return maximum;
  }

 private:
  std::vector<std::pair<const Sample*, double>> parts_;
  int64_t covered_ns_ = 0;
};

// By role and machine.
template <typename Sample>
using RatesByRole = std::map<std::string, std::map<size_t, Rates<Sample>>>;

template <typename Sample>
RatesByRole<Sample> collect_rates(const history::History& history, const Interval& time) {
  RatesByRole<Sample> rates;
  for (const Sample& sample : history.get_events<Sample>()) {
    if (time.overlaps({sample.from_ns + 1, sample.time_ns - 1}))
      rates[sample.role][sample.machine].add_sample(sample, time);
  }
  return rates;
}

template <typename Sample>
double add_rates(const std::map<size_t, Rates<Sample>>& machines, int64_t Sample::*counter) {
  double sum = 0;
  for (const auto& [machine, rates] : machines) sum += rates.get_rate(counter);
  return sum;
}

double get_busy_core_count(const Rates<MachineLoad>& rates) {
  return rates.get_rate(&MachineLoad::user_ns) + rates.get_rate(&MachineLoad::kernel_ns) +
         rates.get_rate(&MachineLoad::interrupt_ns);
}

double get_core_count(const Rates<MachineLoad>& rates) {
  return std::max<int64_t>(rates.get_maximum(&MachineLoad::cpu_count), 1);
}

std::string format_machine_row(const std::map<size_t, Rates<MachineLoad>>& machines,
                               double run_core_count) {
  double core_count = 0;
  double busy_core_count = 0;
  double max_busy_ratio = 0;
  double max_packet_rate = 0;
  for (const auto& [machine, rates] : machines) {
    core_count += get_core_count(rates);
    busy_core_count += get_busy_core_count(rates);
    max_busy_ratio = std::max(max_busy_ratio, get_busy_core_count(rates) / get_core_count(rates));
    max_packet_rate = std::max(max_packet_rate, rates.get_rate(&MachineLoad::packet_count));
  }
  const auto get_percent = [&](int64_t MachineLoad::*counter) {
    return 100 * add_rates(machines, counter) / core_count;
  };
  const auto get_mean_per_second = [&](int64_t MachineLoad::*counter) {
    return check::kSecond * add_rates(machines, counter) / machines.size();
  };
  const double disk_percent = get_percent(&MachineLoad::disk_wait_ns);
  const double steal_percent = get_percent(&MachineLoad::steal_ns);
  const double busy_percent = 100 * busy_core_count / core_count;
  return fmt::format(
      "{} | {:.0f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.0f} | "
      "{:.0f} | "
      "{:.0f}; {:.0f}",
      machines.size(), core_count, get_percent(&MachineLoad::user_ns),
      get_percent(&MachineLoad::kernel_ns), get_percent(&MachineLoad::interrupt_ns), disk_percent,
      steal_percent, std::max(100 - busy_percent - disk_percent - steal_percent, 0.0),
      std::max(busy_percent - 100 * run_core_count / core_count, 0.0), 100 * max_busy_ratio,
      8e-6 * get_mean_per_second(&MachineLoad::sent_bytes),
      1e-3 * get_mean_per_second(&MachineLoad::packet_count),
      1e-3 * check::kSecond * max_packet_rate);
}

}  // namespace

std::string format_process_use(const history::History& history,
                               const std::vector<Period>& periods) {
  std::string text =
      "| Phase | Processes | Cores: user | Kernel | In the run queue | Most cores on one machine | "
      "Most MiB on one machine |\n|---|---|---|---|---|---|---|\n";
  for (const Period& period : periods) {
    for (const auto& [role, machines] : collect_rates<ProcessLoad>(history, period.time)) {
      double max_core_count = 0;
      int64_t max_resident_bytes = 0;
      for (const auto& [machine, rates] : machines) {
        max_core_count = std::max(max_core_count, rates.get_rate(&ProcessLoad::user_ns) +
                                                      rates.get_rate(&ProcessLoad::kernel_ns));
        max_resident_bytes =
            std::max(max_resident_bytes, rates.get_maximum(&ProcessLoad::resident_bytes));
      }
      text += fmt::format(
          "| {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {} |\n", period.name, role,
          add_rates(machines, &ProcessLoad::user_ns), add_rates(machines, &ProcessLoad::kernel_ns),
          add_rates(machines, &ProcessLoad::wait_ns), max_core_count, max_resident_bytes >> 20);
    }
  }
  return text;
}

std::string format_machine_use(const history::History& history,
                               const std::vector<Period>& periods) {
  std::string text =
      "| Phase | Machines | Count | Cores | User, % | Kernel | Interrupts | Disk wait | Steal | "
      "Idle "
      "| Busy outside the run | Busiest machine | Sent, Mbit/s each | Thousand packets/s: mean; "
      "most "
      "|\n|---|---|---|---|---|---|---|---|---|---|---|---|---|---|\n";
  for (const Period& period : periods) {
    std::map<size_t, double> run_core_counts;
    for (const auto& [role, machines] : collect_rates<ProcessLoad>(history, period.time)) {
      for (const auto& [machine, rates] : machines) {
        run_core_counts[machine] +=
            rates.get_rate(&ProcessLoad::user_ns) + rates.get_rate(&ProcessLoad::kernel_ns);
      }
    }
    for (const auto& [role, machines] : collect_rates<MachineLoad>(history, period.time)) {
      double run_core_count = 0;
      for (const auto& [machine, rates] : machines) run_core_count += run_core_counts[machine];
      text += fmt::format("| {} | {} | {} |\n", period.name, role,
                          format_machine_row(machines, run_core_count));
    }
  }
  return text;
}

std::string format_link_use(const history::History& history, const std::vector<Period>& periods) {
  using history::LinkLoad;
  std::string text = "| Phase | Links | Datagrams/s | Mbit/s |\n|---|---|---|---|\n";
  for (const Period& period : periods) {
    for (const auto& [role, machines] : collect_rates<LinkLoad>(history, period.time)) {
      text += fmt::format("| {} | {} | {:.0f} | {:.1f} |\n", period.name, role,
                          check::kSecond * add_rates(machines, &LinkLoad::packet_count),
                          8e-6 * check::kSecond * add_rates(machines, &LinkLoad::byte_count));
    }
  }
  return text;
}

std::string describe_machine(const history::History& history, size_t machine,
                             const Interval& time) {
  Rates<MachineLoad> rates;
  for (const MachineLoad& sample : history.get_events<MachineLoad>()) {
    if (sample.machine == machine) rates.add_sample(sample, time);
  }
  return fmt::format("machine {} ({:.0f}% busy, {:.0f}% steal)", machine,
                     100 * get_busy_core_count(rates) / get_core_count(rates),
                     100 * rates.get_rate(&MachineLoad::steal_ns) / get_core_count(rates));
}

}  // namespace listcast::lab::timing
