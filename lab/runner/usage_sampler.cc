#include "lab/runner/usage_sampler.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <fstream>
#include <sstream>

#include "io/process_resources.h"
#include "lab/nodes/process_cpu.h"

namespace listcast::lab {
namespace {

using history::MachineLoad;
using history::ProcessLoad;

int64_t convert_clock_ticks(int64_t tick_count) {
  return tick_count * (std::nano::den / ::sysconf(_SC_CLK_TCK));
}

std::string get_machine_role(const ClusterLayout& layout) {
  const size_t index = layout.machines.own_index;
  if (!layout.machines.is_distributed()) return "all";
  if (index >= layout.first_participant_machine) return "participants";
  if (index == layout.monitor_machine && count_local_nodes(layout) == 0) return "monitor";
  return index >= layout.monitor_machine ? "directory" : "relays and gateways";
}

// A tunnel's packets also pass the interfaces below it, so only this one is counted.
std::string find_own_interface(const Machines& machines) {
  ifaddrs* list = nullptr;
  if (!machines.is_distributed() || getifaddrs(&list) != 0) return "";
  std::string name;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        ntohl(address->sin_addr.s_addr) == machines.hosts[machines.own_index]) {
      name = entry->ifa_name;
    }
  }
  freeifaddrs(list);
  return name;
}

// The formats are those of proc_stat(5) and proc_pid_net(5).
MachineTotals read_machine_totals(const std::string& interface) {
  std::string name;
  std::array<int64_t, 8> ticks{};
  std::ifstream statistics("/proc/stat");
  statistics >> name;
  for (int64_t& count : ticks) statistics >> count;
  const auto [user, nice, kernel, idle, disk_wait, hard_interrupt, soft_interrupt, steal] = ticks;
  MachineTotals totals{{.user_ns = convert_clock_ticks(user + nice),
                        .kernel_ns = convert_clock_ticks(kernel),
                        .interrupt_ns = convert_clock_ticks(hard_interrupt + soft_interrupt),
                        .disk_wait_ns = convert_clock_ticks(disk_wait),
                        .steal_ns = convert_clock_ticks(steal)}};
  std::ifstream interfaces("/proc/net/dev");
  for (std::string line; std::getline(interfaces, line);) {
    std::istringstream fields(line);
    std::array<int64_t, 12> counts{};
    std::getline(fields >> std::ws, name, ':');
    for (int64_t& count : counts) fields >> count;
    if (!fields || name != interface) continue;
    totals.sent_bytes += counts[8];
    totals.packet_count += counts[1] + counts[9];
    totals.drop_count += counts[11];
  }
  return totals;
}

// The format is that of proc_pid_stat(5).
ProcessLoad read_process_totals(pid_t pid) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string ignored_field;
  for (int number = 3; number < 14; ++number) fields >> ignored_field;
  int64_t user_ticks = 0;
  int64_t kernel_ticks = 0;
  fields >> user_ticks >> kernel_ticks;
  return {.user_ns = convert_clock_ticks(user_ticks),
          .kernel_ns = convert_clock_ticks(kernel_ticks),
          .wait_ns = read_process_cpu_wait_time(pid).count(),
          .resident_bytes = static_cast<int64_t>(io::read_resident_bytes(pid))};
}

}  // namespace

UsageSampler::UsageSampler(const Platform& platform, const ClusterLayout& layout,
                           const Cluster& cluster, const NodeProxy& proxy, EventRecorder& events)
    : platform_(platform),
      layout_(layout),
      proxy_(proxy),
      machine_(layout.machines.own_index),
      machine_role_(get_machine_role(layout)),
      interface_(find_own_interface(layout.machines)),
      events_(events),
      sample_time_(platform_.read_clock()),
      machine_totals_(read_machine_totals(interface_)),
      processes_{{"lab", nullptr, read_process_totals(getpid())}} {
  for (EndpointIndex index = 0; index < layout.nodes.size(); ++index) {
    if (const Node* node = cluster.find_process(index))
      processes_.push_back({get_name(layout.nodes[index].role), node});
  }
  if (const Node* monitor = cluster.find_monitor()) processes_.push_back({"monitor", monitor});
}

void UsageSampler::take_due_sample() {
  const TimePoint now = platform_.read_clock();
  if (now < sample_time_ + 1s) return;
  const int64_t time_ns = to_event_time(now);
  const int64_t from_ns = to_event_time(std::exchange(sample_time_, now));
  record_link_loads(from_ns, time_ns);
  if (!platform_.has_real_time()) return;
  record_machine_load(from_ns, time_ns);
  record_process_loads(from_ns, time_ns);
}

void UsageSampler::record_machine_load(int64_t from_ns, int64_t time_ns) {
  const MachineTotals previous = std::exchange(machine_totals_, read_machine_totals(interface_));
  MachineLoad machine{time_ns, from_ns, machine_, machine_role_, ::sysconf(_SC_NPROCESSORS_ONLN)};
  for (const auto counter :
       {&MachineLoad::user_ns, &MachineLoad::kernel_ns, &MachineLoad::interrupt_ns,
        &MachineLoad::disk_wait_ns, &MachineLoad::steal_ns, &MachineLoad::sent_bytes,
        &MachineLoad::packet_count}) {
    machine.*counter = machine_totals_.*counter - previous.*counter;
  }
  events_.record_event(std::move(machine));
  if (machine_totals_.drop_count == previous.drop_count) return;
  // A host's interface is part of its relays and gateways, and of none of their links.
  history::ObservedLoss loss{time_ns, from_ns};
  for (const NodeLayout& node : std::span(layout_.nodes).first(layout_.server_count)) {
    if (layout_.is_local(node)) loss.hops.push_back({history::HopKind::kRelay, 0, node.name});
  }
  if (!loss.hops.empty()) events_.record_event(std::move(loss));
}

void UsageSampler::record_process_loads(int64_t from_ns, int64_t time_ns) {
  std::map<std::string, ProcessLoad> roles;
  for (Process& process : processes_) {
    const std::optional<pid_t> pid = process.node ? process.node->find_pid() : getpid();
    const ProcessLoad last =
        std::exchange(process.totals, pid ? read_process_totals(*pid) : ProcessLoad());
    ProcessLoad& load =
        roles.try_emplace(process.role, ProcessLoad{time_ns, from_ns, machine_, process.role})
            .first->second;
    // A restart resets the counters, and a thread's exit takes its wait time with it.
    for (const auto counter :
         {&ProcessLoad::user_ns, &ProcessLoad::kernel_ns, &ProcessLoad::wait_ns}) {
      load.*counter += std::max<int64_t>(process.totals.*counter - last.*counter, 0);
    }
    load.resident_bytes += process.totals.resident_bytes;
  }
  for (auto& [role, load] : roles) events_.record_event(std::move(load));
}

void UsageSampler::record_link_loads(int64_t from_ns, int64_t time_ns) {
  const RoleLinks previous = std::exchange(link_totals_, {});
  for (EndpointIndex destination = 0; destination < layout_.nodes.size(); ++destination) {
    for (EndpointIndex source = 0; source < layout_.nodes.size(); ++source) {
      const LinkCounters& counters = proxy_.get_counters(source, destination);
      LinkTotals& totals = link_totals_[static_cast<size_t>(layout_.nodes[source].role)]
                                       [static_cast<size_t>(layout_.nodes[destination].role)];
      totals.packet_count += counters.packet_count.get_value();
      totals.byte_count += counters.byte_count.get_value();
    }
  }
  for (size_t source = 0; source < previous.size(); ++source) {
    for (size_t destination = 0; destination < previous.size(); ++destination) {
      const LinkTotals& totals = link_totals_[source][destination];
      const LinkTotals& last = previous[source][destination];
      if (totals.packet_count == 0) continue;
      events_.record_event(history::LinkLoad{
          time_ns, from_ns, machine_,
          get_name(NodeRole(source)) + " to " + get_name(NodeRole(destination)),
          totals.packet_count - last.packet_count, totals.byte_count - last.byte_count});
    }
  }
}

}  // namespace listcast::lab
