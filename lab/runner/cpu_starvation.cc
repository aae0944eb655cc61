#include "lab/runner/cpu_starvation.h"

#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "io/clock.h"
#include "io/cpu_affinity.h"
#include "lab/network/emulator_thread.h"
#include "lab/timeline/target_resolver.h"

namespace listcast::lab {
namespace {

// Together they leave an emulator thread 14% of a CPU, and a node's thread 2%.
constexpr int kNiceValue = -15;
constexpr size_t kThreadsPerCpu = 2;

bool raise_thread_priority() {
  return setpriority(PRIO_PROCESS, gettid(), kNiceValue) == 0;
}

std::vector<int> select_cpus(const Scenario& scenario) {
  if (std::ranges::count(scenario.faults, FaultAction::kHostStall, &Fault::action) == 0) return {};
  const std::vector<int> cpus = io::list_allowed_cpus();
  return {cpus.end() - std::min(cpus.size(), scenario.environment.cores_per_machine), cpus.end()};
}

}  // namespace

CpuStarvation::CpuStarvation(const Scenario& scenario) : cpus_(select_cpus(scenario)) {}

void CpuStarvation::starve_cpus(Duration duration) {
  if (!std::async(std::launch::async, raise_thread_priority).get()) {
    throw StepError("host_stall needs CAP_SYS_NICE");
  }
  const TimePoint end_time = io::read_clock() + duration;
  // The common start time lets the caller create all threads before they starve it.
  const TimePoint start_time = io::read_clock() + 5ms;
  for (size_t index = 0; index < kThreadsPerCpu * cpus_.size(); ++index) {
    threads_.emplace_back([=, cpu = cpus_[index % cpus_.size()]] {
      set_thread_affinity(pthread_self(), {cpu});
      raise_thread_priority();
      std::this_thread::sleep_until(start_time);
      while (io::read_clock() < end_time) {
      }
    });
  }
}

}  // namespace listcast::lab
