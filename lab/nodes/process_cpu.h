#pragma once

#include <sys/types.h>

#include <thread>

#include "base/time.h"

namespace listcast::lab {

// Returns the scheduler's exact run time of all threads of a process, or 0 if it does not exist.
// It includes system time, and the softirq work that runs inside the process's system calls.
Duration read_process_cpu_time(pid_t pid);
// Returns the total time for which its threads have been runnable without a CPU.
Duration read_process_cpu_wait_time(pid_t pid);

// Caps a process's CPU use with SIGSTOP and SIGCONT in 10 ms periods, which needs no privilege.
// Destroy it before the process is reaped.
class CpuThrottle {
 public:
  CpuThrottle(pid_t pid, double core_count);

 private:
  std::jthread thread_;
};

}  // namespace listcast::lab
