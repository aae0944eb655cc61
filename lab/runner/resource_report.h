#pragma once

#include <map>

#include "lab/history/events.h"
#include "lab/network/emulator_thread.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

// Prints how well `threads`, which have stopped, kept up over `duration_s`, and returns the record.
history::Validity report_validity(std::FILE* file, const std::string& component,
                                  const std::vector<EmulatorThread*>& threads, double duration_s);

// Measures the CPU time and memory of this machine's nodes from its construction.
class NodeUsage {
 public:
  NodeUsage(const ClusterLayout& layout, const Cluster& cluster);

  // Prints one line per role, over the nodes that are running.
  void print_usage(std::FILE* file, double elapsed_s) const;

 private:
  // By role: each process with its initial CPU time.
  std::map<std::string, std::vector<std::pair<const Node*, Duration>>> processes_;
};

}  // namespace listcast::lab
