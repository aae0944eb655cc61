#include "lab/network/emulator_thread.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "io/clock.h"
#include "lab/network/batch_sender.h"

namespace listcast::lab {
namespace {

// The least time between two wakeups. It bounds the cost of sleeping, and adds half of itself to
// the mean delay of a datagram.
constexpr Duration kMinTickInterval = 150us;
// Lets the thread preempt unrelated processes. The kernel grants it only with CAP_SYS_NICE.
constexpr int kNiceValue = -10;

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void set_thread_affinity(pthread_t thread, const std::vector<int>& cpus) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  pthread_setaffinity_np(thread, sizeof(mask), &mask);
}

EmulatorThread::EmulatorThread(Duration poll_interval, bool uses_gro, emulation::FastRandom random)
    : poll_interval_(poll_interval), sockets_(uses_gro), link_faults_(random) {}

void EmulatorThread::start_thread(const std::string& name) {
  thread_ = std::jthread([this, name](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), name.c_str());
    prctl(PR_SET_TIMERSLACK, 1);
    setpriority(PRIO_PROCESS, gettid(), kNiceValue);
    try {
      run_loop(stop_token);
    } catch (const std::exception&) {
      const std::lock_guard lock(mutex_);
      failure_ = std::current_exception();
    }
  });
}

void EmulatorThread::pin_thread(int cpu) {
  set_thread_affinity(thread_.native_handle(), {cpu});
}

void EmulatorThread::stop_thread() {
  thread_ = {};
}

void EmulatorThread::check_thread() {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

void EmulatorThread::post_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
}

void EmulatorThread::add_link_rule(std::shared_ptr<const LinkRule> rule) {
  post_task([this, rule = std::move(rule)] { link_faults_.add_rule(rule); });
}

void EmulatorThread::remove_link_rules(size_t fault_index) {
  post_task([this, fault_index] { link_faults_.remove_rules(fault_index); });
}

void EmulatorThread::begin_measurement() {
  post_task([this] { final_statistics_.add_statistics(read_statistics(), -1); });
}

void EmulatorThread::end_measurement() {
  post_task([this] { final_statistics_.add_statistics(read_statistics()); });
}

EmulatorTotals EmulatorThread::read_totals() {
  std::unique_lock lock(mutex_);
  EmulatorTotals totals = published_totals_;
  lock.unlock();
  if (clockid_t clock = 0; pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) {
    totals.cpu_time = read_cpu_time(clock);
  }
  return totals;
}

EmulatorStatistics EmulatorThread::read_statistics() const {
  EmulatorStatistics statistics = statistics_;
  statistics.dropped_count += sockets_.read_overflow_count();
  statistics.cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  return statistics;
}

void EmulatorThread::run_loop(const std::stop_token& stop_token) {
  const SocketGroup::Handler handler = [this](const ReceivedDatagram& datagram) {
    ++statistics_.packet_count;
    handle_received_datagram(datagram);
  };
  TimePoint poll_time;
  while (!stop_token.stop_requested()) {
    const TimePoint tick_time = io::read_clock();
    // The next tick would be too late.
    if (tick_time + kMinTickInterval > poll_time) {
      run_tasks();
      poll_time = sockets_.poll_sockets(handler) ? tick_time + poll_interval_ : tick_time;
    }
    process_due_datagrams(delay_line_, Duration::max());
    process_due_datagrams(background_delay_line_, kBackgroundTimeSlice);
    const TimePoint timer_deadline = run_timers();
    if (poll_time == tick_time) continue;
    const TimePoint deadline = std::min({timer_deadline, delay_line_.get_next_due_time(),
                                         background_delay_line_.get_next_due_time(), poll_time});
    std::this_thread::sleep_until(std::max(deadline, tick_time + kMinTickInterval));
  }
  run_tasks();
}

void EmulatorThread::run_tasks() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
    published_totals_ = static_cast<const EmulatorTotals&>(statistics_);
  }
  for (const auto& task : tasks) task();
}

void EmulatorThread::process_due_datagrams(DelayLine& delay_line, Duration time_slice) {
  const TimePoint start_time = io::read_clock();
  for (TimePoint now = start_time;
       delay_line.get_next_due_time() <= start_time && now - start_time < time_slice;) {
    Datagram& datagram = delay_line.take_datagram();
    if (datagram.stage == Datagram::Stage::kBeforeSocket) {
      outgoing_.push_back(&datagram);
      continue;
    }
    record_lateness(now - datagram.due_time);
    handle_due_datagram(now, datagram);
    delay_line.release_datagram(datagram);
    now = io::read_clock();
  }
  send_as_batches(outgoing_, statistics_);
  for (Datagram* datagram : outgoing_) delay_line.release_datagram(*datagram);
  outgoing_.clear();
}

}  // namespace listcast::lab
