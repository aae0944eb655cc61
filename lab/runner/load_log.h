#pragma once

#include <array>
#include <filesystem>
#include <fstream>

#include "lab/network/emulator_thread.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

// Writes a table of this machine's CPU use, datagram rates and lateness over time, setup included.
// It shows when and where a run became invalid.
class LoadLog {
 public:
  LoadLog(const std::filesystem::path& path, const ClusterLayout& layout, const Cluster& cluster,
          std::vector<EmulatorThread*> generator_threads,
          std::vector<EmulatorThread*> proxy_threads);

  // Writes at most one row per second. `origin` is that of the scenario clock, once it is known.
  // Returns the start of the row's period if over a tenth of an emulator's events were late in it.
  std::optional<TimePoint> write_due_row(std::optional<TimePoint> origin);

 private:
  struct Emulator {
    std::vector<EmulatorThread*> threads;
    EmulatorTotals totals;
  };
  struct Process {
    const Node* process;
    // Relays, directory nodes, monitor.
    size_t column_index;
    Duration cpu_time{};
  };

  std::ofstream file_;
  // The totals and CPU times are as of row_time_.
  TimePoint row_time_;
  std::array<Emulator, 2> emulators_;
  std::vector<Process> processes_;
};

}  // namespace listcast::lab
