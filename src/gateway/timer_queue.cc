#include "gateway/timer_queue.h"

namespace listcast::gateway {

TimerQueue::Timer::Timer(TimerQueue& queue, Callback callback)
    : queue_(queue), callback_(std::move(callback)), sequence_(++queue.timer_count_) {}

void TimerQueue::Timer::set_deadline(TimePoint deadline) {
  if (std::exchange(deadline_, deadline) == deadline) return;
  queue_.heap_.schedule(*this, deadline);
}

void TimerQueue::start_round(TimePoint now) {
  due_timers_.clear();
  while (heap_.get_earliest_deadline() <= now) {
    Timer& timer = heap_.get_earliest_item();
    due_timers_.emplace_back(timer.deadline_, timer.sequence_, &timer);
    timer.set_deadline(kNever);
  }
  std::ranges::sort(due_timers_);
  for (const auto& [deadline, sequence, timer] : due_timers_) timer->wake();
}

bool TimerQueue::run_next_timer(TimePoint now) {
  if (ready_timers_.empty()) return false;
  Timer& timer = ready_timers_.front();
  timer.set_deadline(timer.callback_(now));
  timer.unlink();
  return true;
}

TimePoint TimerQueue::get_next_deadline() const {
  if (!ready_timers_.empty()) return {};
  return heap_.get_earliest_deadline();
}

}  // namespace listcast::gateway
