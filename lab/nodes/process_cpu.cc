#include "lab/nodes/process_cpu.h"

#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "io/clock.h"

namespace listcast::lab {
namespace {

// The scenario format's period.
constexpr Duration kPeriod = 10ms;
// A shorter time slice would be spent on the signals themselves.
constexpr Duration kMinSlice = 100us;
// The CPU clock of a running process lags by up to a scheduler tick, so it is read after the
// process has had this long to stop.
constexpr Duration kStopDelay = 50us;

void throttle_process(const std::stop_token& stop_token, pid_t pid, Duration quota) {
  prctl(PR_SET_TIMERSLACK, 1);
  kill(pid, SIGSTOP);
  std::this_thread::sleep_for(kStopDelay);
  Duration cpu_time = read_process_cpu_time(pid);
  Duration balance{};
  for (TimePoint period_end = io::read_clock() + kPeriod; !stop_token.stop_requested();
       period_end += kPeriod) {
    // An overrun is repaid in later periods; unused quota expires.
    balance = std::min(balance + quota, quota);
    while (balance > 0ns && io::read_clock() < period_end) {
      kill(pid, SIGCONT);
      std::this_thread::sleep_until(
          std::min(io::read_clock() + std::max(balance, kMinSlice), period_end));
      kill(pid, SIGSTOP);
      std::this_thread::sleep_for(kStopDelay);
      const Duration new_cpu_time = read_process_cpu_time(pid);
      balance -= new_cpu_time - cpu_time;
      cpu_time = new_cpu_time;
    }
    std::this_thread::sleep_until(period_end);
  }
  kill(pid, SIGCONT);
}

}  // namespace

Duration read_process_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration read_process_cpu_wait_time(pid_t pid) {
  Duration wait_time{};
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error);
       task != std::filesystem::directory_iterator(); task.increment(error)) {
    int64_t run_ns = 0;
    int64_t wait_ns = 0;
    std::ifstream(task->path() / "schedstat") >> run_ns >> wait_ns;
    wait_time += Duration(wait_ns);
  }
  return wait_time;
}

CpuThrottle::CpuThrottle(pid_t pid, double core_count)
    : thread_(throttle_process, pid, from_seconds(core_count * to_seconds(kPeriod))) {}

}  // namespace listcast::lab
