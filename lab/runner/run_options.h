#pragma once

#include <cstdio>
#include <filesystem>
#include <optional>

#include "cluster/cluster_config.h"
#include "lab/layout/cluster_layout.h"

namespace listcast::lab {

struct RunOptions {
  // Prepared by prepare_output_directory.
  std::filesystem::path output_directory;
  // The `listcast` binary that runs the nodes.
  std::filesystem::path program;
  Machines machines;
  // With several machines: when the scenario clock reads 0.
  WallTime start_time;
  // Absent: sized from the workload and the CPUs that this process may use.
  std::optional<size_t> generator_thread_count;
  std::optional<size_t> proxy_thread_count;
  bool pins_threads = true;
  bool uses_gro = false;
  // Scenarios are defined on the defaults. Other values are for comparisons.
  cluster::RelayConfig relay;
  bool duplicates_audio = false;
  // Gets the progress of the run and its use of resources.
  std::FILE* progress_file = stdout;
};

}  // namespace listcast::lab
