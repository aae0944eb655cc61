#include "lab/network/emulator_thread.h"

#include <pthread.h>

namespace listcast::lab {
namespace {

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

bool set_real_time_priority(pthread_t thread) {
  const sched_param parameters{.sched_priority = sched_get_priority_min(SCHED_FIFO)};
  return pthread_setschedparam(thread, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) == 0;
}

EmulatorThread::EmulatorThread(Platform& platform, Duration poll_interval, bool uses_gro,
                               emulation::FastRandom random)
    : platform_(platform),
      poll_interval_(poll_interval),
      sockets_(platform.create_sockets(uses_gro)),
      link_faults_(random) {}

void EmulatorThread::start_thread(const std::string& name) {
  thread_ = platform_.start_loop(name, LoopPriority::kHigh, [this] {
    try {
      if (!is_stopped_) return run_tick();
      run_tasks();
    } catch (const std::exception&) {
      const std::lock_guard lock(mutex_);
      failure_ = std::current_exception();
    }
    return kNever;
  });
}

void EmulatorThread::pin_thread(int cpu, bool has_real_time_priority) {
  set_thread_affinity(thread_.native_handle(), {cpu});
  if (has_real_time_priority) set_real_time_priority(thread_.native_handle());
}

void EmulatorThread::stop_thread() {
  is_stopped_ = true;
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
  if (clockid_t clock = 0;
      thread_.joinable() && pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) {
    totals.cpu_time = read_cpu_time(clock);
  }
  return totals;
}

EmulatorStatistics EmulatorThread::read_statistics() const {
  EmulatorStatistics statistics = statistics_;
  statistics.dropped_count += sockets_->read_overflow_count();
  statistics.cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  return statistics;
}

TimePoint EmulatorThread::run_tick() {
  const TimePoint tick_time = read_clock();
  // The next tick would be too late.
  if (tick_time + min_tick_interval_ > poll_time_) {
    run_tasks();
    const bool is_drained = sockets_->poll_sockets([this](const ReceivedDatagram& datagram) {
      ++statistics_.packet_count;
      handle_received_datagram(datagram);
    });
    poll_time_ = is_drained ? tick_time + poll_interval_ : tick_time;
  }
  process_due_datagrams();
  const TimePoint timer_deadline = run_timers();
  if (timer_deadline < tick_time && timer_deadline > start_time_)
    max_timer_lateness_ = std::max(max_timer_lateness_, tick_time - timer_deadline);
  if (poll_time_ == tick_time) return tick_time;
  const TimePoint deadline =
      std::min({timer_deadline, delay_line_.get_next_due_time(), poll_time_});
  return std::max(deadline, tick_time + min_tick_interval_);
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

void EmulatorThread::process_due_datagrams() {
  const TimePoint start_time = read_clock();
  for (TimePoint now = start_time; delay_line_.get_next_due_time() <= start_time;) {
    Datagram& datagram = delay_line_.take_datagram();
    if (datagram.stage == Datagram::Stage::kBeforeSocket) {
      outgoing_.push_back(&datagram);
      continue;
    }
    handle_due_datagram(now, datagram);
    now = read_clock();
  }
  sockets_->send_datagrams(outgoing_, statistics_);
  for (Datagram* datagram : outgoing_) delay_line_.release_datagram(*datagram);
  outgoing_.clear();
}

}  // namespace listcast::lab
