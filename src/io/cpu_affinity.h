#pragma once

#include <sched.h>

#include <vector>

#include "io/file_descriptor.h"

namespace listcast::io {

// Returns the CPUs that the calling thread may run on, ascending.
inline std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed;
  check_system_call(sched_getaffinity(0, sizeof(allowed), &allowed), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace listcast::io
