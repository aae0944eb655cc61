#pragma once

#include <map>

#include "lab/load/event_recorder.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

// Records the kernel's counters of this machine and of the run's processes in the history.
class UsageSampler {
 public:
  UsageSampler(const ClusterLayout& layout, const Cluster& cluster, EventRecorder& events);

  // Records at most one sample per second.
  void take_due_sample();

 private:
  struct Process {
    std::string role;
    // Null: the lab itself.
    const Node* node = nullptr;
    history::ProcessLoad totals;
  };

  size_t machine_;
  std::string machine_role_;
  std::string interface_;
  EventRecorder& events_;
  // The totals are as of sample_time_.
  TimePoint sample_time_;
  history::MachineLoad machine_totals_;
  std::vector<Process> processes_;
};

}  // namespace listcast::lab
