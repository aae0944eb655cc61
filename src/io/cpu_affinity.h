#pragma once

#include <sched.h>

#include <filesystem>
#include <fstream>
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

// Returns the number of allowed CPUs, or the smallest CPU quota of the process's cgroup (version 2)
// and its ancestors if that is less.
inline double count_usable_processors() {
  auto count = static_cast<double>(list_allowed_cpus().size());
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const std::filesystem::path& name : std::filesystem::path(line.substr(3))) {
      directory /= name.relative_path();
      double quota = 0;
      double period = 0;
      if (std::ifstream(directory / "cpu.max") >> quota >> period) {
        count = std::min(count, quota / period);
      }
    }
  }
  return count;
}

}  // namespace listcast::io
