#include "gateway/timer_queue.h"

namespace listcast::gateway {

TimerQueue::Timer::Timer(TimerQueue& queue, Callback callback)
    : queue_(queue),
      callback_(std::move(callback)),
      handle_(queue.heap_.push({kNever, ++queue.timer_count_, this})) {}

void TimerQueue::Timer::set_deadline(TimePoint deadline) {
  if (std::exchange(deadline_, deadline) == deadline) return;
  (*handle_).deadline = deadline;
  queue_.heap_.update(handle_);
}

void TimerQueue::start_round(TimePoint now) {
  while (!heap_.empty() && heap_.top().deadline <= now) {
    Timer& timer = *heap_.top().timer;
    timer.set_deadline(kNever);
    timer.wake();
  }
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
  return heap_.empty() ? kNever : heap_.top().deadline;
}

}  // namespace listcast::gateway
