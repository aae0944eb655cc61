#pragma once

#include <map>

#include "lab/load/event_recorder.h"
#include "lab/network/node_proxy.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

struct MachineTotals : history::MachineLoad {
  // Outbound packets of the same interface. Its inbound drops include frames of other protocols.
  int64_t drop_count = 0;
};

// Records the kernel's counters of this machine and of the run's processes in the history.
class UsageSampler {
 public:
  UsageSampler(const Platform& platform, const ClusterLayout& layout, const Cluster& cluster,
               const NodeProxy& proxy, EventRecorder& events);

  // Records at most one sample per second.
  void take_due_sample();

 private:
  struct Process {
    std::string role;
    // Null: the lab itself.
    const Node* node = nullptr;
    history::ProcessLoad totals;
  };

  // These wrap.
  struct LinkTotals {
    uint32_t packet_count = 0;
    uint32_t byte_count = 0;
  };
  // [source role][destination role]
  using RoleLinks = std::array<std::array<LinkTotals, 3>, 3>;

  void record_machine_load(int64_t from_ns, int64_t time_ns);
  void record_process_loads(int64_t from_ns, int64_t time_ns);
  void record_link_loads(int64_t from_ns, int64_t time_ns);

  const Platform& platform_;
  const ClusterLayout& layout_;
  const NodeProxy& proxy_;
  size_t machine_;
  std::string machine_role_;
  std::string interface_;
  EventRecorder& events_;
  // The totals are as of sample_time_.
  TimePoint sample_time_;
  MachineTotals machine_totals_;
  std::vector<Process> processes_;
  RoleLinks link_totals_{};
};

}  // namespace listcast::lab
