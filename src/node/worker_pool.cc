#include "node/worker_pool.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include "base/token_bucket.h"
#include "io/clock.h"
#include "io/cpu_affinity.h"

namespace listcast::node {
namespace {

// A wakeup costs several times as much as the keepalive that causes it. The resulting delay of up
// to 20 ms is well within the margin of a client's probe.
constexpr double kIdleWakeupsPerSecond = 50;
constexpr double kIdleWakeupBurstSize = 200;

}  // namespace

// One thread's loop. It uses ppoll rather than epoll, so that a datagram that arrives between two
// ticks finds no wait queue to notify.
class WorkerPool::Thread {
 public:
  Thread(WorkerPool& pool, size_t index) : pool_(pool), index_(index) {}

  void run() {
    prctl(PR_SET_NAME, "relay-worker");
    while (pool_.is_running_) {
      if (const size_t count = pool_.thread_count_; count != thread_count_) assign_workers(count);
      if (const Duration tick = get_tick(); tick > 0ns) {
        run_tick(tick);
        // The other threads' schedules are out of date for workers that this thread has run.
        if (get_tick() == 0ns && thread_count_ > 1) pool_.wake_threads();
      } else {
        run_ready_workers();
        wait_for_events();
      }
      report_load();
    }
  }

 private:
  struct Assignment {
    size_t worker_index;
    RelayWorker::Schedule schedule;
    bool is_ready = true;
  };

  void assign_workers(size_t thread_count) {
    thread_count_ = thread_count;
    assignments_.clear();
    descriptors_ = {{pool_.wakeups_[index_].get(), POLLIN}};
    for (size_t index = index_; index_ < thread_count && index < pool_.workers_.size();
         index += thread_count) {
      assignments_.push_back({index});
      for (const int descriptor : pool_.workers_[index]->get_descriptors()) {
        descriptors_.push_back({descriptor, POLLIN});
      }
    }
    due_time_ = report_time_ = io::read_clock();
    sleep_duration_ = 0ns;
  }

  Duration get_tick() const {
    Duration tick{};
    for (const Assignment& assignment : assignments_)
      tick = std::max(tick, assignment.schedule.tick);
    return tick;
  }

  // Runs the own workers, then those that another thread has not reached, and sleeps for the rest
  // of the tick. Ticks lie on a fixed grid, so that late wakeups do not add up during a hold.
  void run_tick(Duration tick) {
    const TimePoint start_time = io::read_clock();
    const TimePoint tick_start = start_time - (start_time - pool_.start_time_) % tick;
    bool has_unread_input = false;
    for (Assignment& assignment : assignments_) {
      if (const auto schedule = try_run_worker(assignment.worker_index, tick_start)) {
        assignment.schedule = *schedule;
        has_unread_input = has_unread_input || schedule->has_unread_input;
      }
      assignment.is_ready = true;
    }
    if (has_unread_input) return;
    TimePoint now = io::read_clock();
    for (size_t index = pool_.workers_.size(); index-- > 0 && now < tick_start + tick;) {
      if (try_run_worker(index, std::min(tick_start, now - tick / 2))) now = io::read_clock();
    }
    std::this_thread::sleep_for(tick_start + tick - now);
    sleep_duration_ += io::read_clock() - now;
  }

  // Runs the worker unless it is running, or has started at or after `min_start_time`.
  std::optional<RelayWorker::Schedule> try_run_worker(size_t index, TimePoint min_start_time) {
    std::atomic<TimePoint>& last_start_time = pool_.worker_start_times_[index];
    if (TimePoint time = last_start_time;
        time >= min_start_time || !last_start_time.compare_exchange_strong(time, kNever)) {
      return std::nullopt;
    }
    const TimePoint start_time = io::read_clock();
    const RelayWorker::Schedule schedule = pool_.workers_[index]->run_once(due_time_);
    last_start_time = schedule.has_unread_input ? TimePoint::min() : start_time;
    return schedule;
  }

  void run_ready_workers() {
    const TimePoint now = io::read_clock();
    for (Assignment& assignment : assignments_) {
      RelayWorker::Schedule& schedule = assignment.schedule;
      if (assignment.is_ready || schedule.has_unread_input || schedule.deadline <= now) {
        schedule = pool_.workers_[assignment.worker_index]->run_once(due_time_);
      }
      assignment.is_ready = true;
    }
  }

  void wait_for_events() {
    TimePoint deadline = kNever;
    for (const Assignment& assignment : assignments_) {
      if (assignment.schedule.has_unread_input || assignment.schedule.tick > 0ns) return;
      deadline = std::min(deadline, assignment.schedule.deadline);
    }
    const TimePoint now = io::read_clock();
    const TimePoint poll_time = limit_idle_wakeups(now);
    deadline = std::max(deadline, poll_time);
    poll_descriptors(deadline == kNever ? std::nullopt : std::optional(deadline - poll_time));
    const TimePoint wake_time = io::read_clock();
    sleep_duration_ += wake_time - now;
    due_time_ = std::min(deadline, wake_time);
  }

  void report_load() {
    const TimePoint now = io::read_clock();
    if (assignments_.empty() || now < report_time_ + ThreadScaler::kReportInterval) return;
    const double utilization = 1 - to_seconds(sleep_duration_) / to_seconds(now - report_time_);
    pool_.report_load(now, index_, utilization);
    for (const Assignment& assignment : assignments_) {
      pool_.workers_[assignment.worker_index]->set_load(
          {utilization, utilization * thread_count_ / pool_.wakeups_.size()});
    }
    report_time_ = now;
    sleep_duration_ = 0ns;
  }

  // Sleeps if the thread carries no media and wakes too often. Returns the time after that.
  TimePoint limit_idle_wakeups(TimePoint now) {
    if (std::ranges::any_of(assignments_, &RelayWorker::Schedule::has_live_tracks,
                            &Assignment::schedule)) {
      return now;
    }
    const TimePoint poll_time = std::max(now, idle_wakeup_limit_.get_available_time(1));
    std::this_thread::sleep_for(poll_time - now);
    idle_wakeup_limit_.consume(poll_time, 1);
    return poll_time;
  }

  void poll_descriptors(std::optional<Duration> timeout) {
    const timespec time{timeout.value_or(0ns) / 1s, (timeout.value_or(0ns) % 1s).count()};
    if (ppoll(descriptors_.data(), descriptors_.size(), timeout ? &time : nullptr, nullptr) < 0)
      return;
    if (eventfd_t value = 0; descriptors_[0].revents != 0) {
      eventfd_read(descriptors_[0].fd, &value);
      return;
    }
    for (size_t index = 0; index < assignments_.size(); ++index) {
      assignments_[index].is_ready =
          (descriptors_[2 * index + 1].revents | descriptors_[2 * index + 2].revents) != 0;
    }
  }

  WorkerPool& pool_;
  size_t index_;
  size_t thread_count_ = 0;
  std::vector<Assignment> assignments_;
  // The wakeup descriptor, then two per assignment.
  std::vector<pollfd> descriptors_;
  // When the last wait for events should have ended.
  TimePoint due_time_;
  TimePoint report_time_;
  Duration sleep_duration_{};
  TokenBucket idle_wakeup_limit_{kIdleWakeupsPerSecond, kIdleWakeupBurstSize};
};

WorkerPool::WorkerPool(std::span<const std::unique_ptr<RelayWorker>> workers)
    : workers_(workers),
      start_time_(io::read_clock()),
      worker_start_times_(workers.size()),
      wakeups_(std::min(workers.size(), io::list_allowed_cpus().size())),
      scaler_(wakeups_.size()) {
  for (io::FileDescriptor& wakeup : wakeups_) {
    wakeup = io::FileDescriptor(
        io::check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd"));
  }
  for (size_t index = 0; index < wakeups_.size(); ++index) {
    threads_.emplace_back([this, index] { Thread(*this, index).run(); });
  }
}

WorkerPool::~WorkerPool() {
  is_running_ = false;
  wake_threads();
}

void WorkerPool::wake_threads() const {
  for (const io::FileDescriptor& wakeup : wakeups_) eventfd_write(wakeup.get(), 1);
}

// For a moment after a change two threads may run one worker, which its lock makes harmless.
bool WorkerPool::report_load(TimePoint now, size_t thread_index, double busy_fraction) {
  const std::lock_guard lock(scaler_mutex_);
  scaler_.report_load(now, thread_index, busy_fraction);
  if (thread_count_.exchange(scaler_.get_thread_count()) != scaler_.get_thread_count())
    wake_threads();
  return scaler_.is_busy(thread_index);
}

}  // namespace listcast::node
