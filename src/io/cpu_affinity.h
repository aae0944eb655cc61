#pragma once

#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

#include "base/time.h"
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

struct CpuQuota {
  // The inode of the cgroup that has the quota, which is unique on its host.
  uint64_t cgroup_id = 0;
  double processor_count = 0;
};

// Returns the smallest quota of the process's cgroup (version 2) and its ancestors.
inline std::optional<CpuQuota> find_cpu_quota() {
  std::optional<CpuQuota> smallest;
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const std::filesystem::path& name : std::filesystem::path(line.substr(3))) {
      directory /= name.relative_path();
      double quota = 0;
      double period = 0;
      struct stat attributes = {};
      if (std::ifstream(directory / "cpu.max") >> quota >> period &&
          ::stat(directory.c_str(), &attributes) == 0 &&
          (!smallest || quota / period < smallest->processor_count)) {
        smallest = {attributes.st_ino, quota / period};
      }
    }
  }
  return smallest;
}

// Returns the number of allowed CPUs, or the quota if that is less.
inline double count_usable_processors() {
  const auto count = static_cast<double>(list_allowed_cpus().size());
  const std::optional<CpuQuota> quota = find_cpu_quota();
  return quota ? std::min(count, quota->processor_count) : count;
}

// Returns the sum of the allowed CPUs' idle times since boot, or 0 if /proc/stat is hidden.
inline Duration read_idle_cpu_time() {
  const std::vector<int> allowed_cpus = list_allowed_cpus();
  int64_t tick_count = 0;
  std::ifstream statistics("/proc/stat");
  std::string line;
  std::getline(statistics, line);  // The sum over all CPUs
  while (std::getline(statistics, line) && line.starts_with("cpu")) {
    int cpu = 0;
    int64_t busy_ticks = 0;
    int64_t idle_ticks = 0;
    int64_t io_wait_ticks = 0;
    std::istringstream(line.substr(3)) >> cpu >> busy_ticks >> busy_ticks >> busy_ticks >>
        idle_ticks >> io_wait_ticks;
    if (std::ranges::binary_search(allowed_cpus, cpu)) tick_count += idle_ticks + io_wait_ticks;
  }
  return tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

}  // namespace listcast::io
