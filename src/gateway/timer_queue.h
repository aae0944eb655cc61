#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <tuple>
#include <utility>

#include "base/time.h"
#include "link/timer_heap.h"

namespace listcast::gateway {

// Returns the next time of a periodic task, at most `interval` after `now`. All such tasks share a
// few instants, so that one wakeup serves many. `interval` is a multiple of 20 ms.
inline TimePoint get_next_tick(TimePoint now, Duration interval) {
  return now + interval - now.time_since_epoch() % 20ms;
}

// The same for a task of each session, whose previous tick was due at `tick_time`, unless that is
// 0. It keeps its phase: otherwise all sessions would share one instant after a stall, for good.
inline TimePoint get_next_tick(TimePoint now, Duration interval, TimePoint tick_time) {
  if (tick_time == TimePoint{}) return get_next_tick(now, interval);
  return now + interval - (now - tick_time) % interval;
}

// Runs timers in rounds, so that an object handles all input of a round at once. Sans-I/O.
class TimerQueue {
 public:
  class Timer;

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  class Timer : public Hook {
   public:
    // Returns the timer's next deadline. It must not destroy the timer.
    using Callback = std::function<TimePoint(TimePoint now)>;

    // The timer has no deadline until it is woken. `queue` outlives it.
    Timer(TimerQueue& queue, Callback callback);
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { queue_.heap_.cancel(*this); }

    // Runs the callback in the round in progress, or else in the next. It has no effect within the
    // timer's own callback, whose result has to include the reason.
    void wake() {
      if (!is_linked()) queue_.ready_timers_.push_back(*this);
    }
    // Runs the callback at `deadline`, unless that is due earlier.
    void advance_deadline(TimePoint now, TimePoint deadline) {
      if (deadline <= now) {
        wake();
      } else {
        schedule_round(deadline);
      }
    }
    // The same, but never in the round in progress.
    void schedule_round(TimePoint deadline) {
      if (deadline < deadline_) set_deadline(deadline);
    }

   private:
    friend class TimerQueue;
    friend class link::TimerHeap<Timer>;

    void set_deadline(TimePoint deadline);

    TimerQueue& queue_;
    const Callback callback_;
    // Orders equal deadlines by the age of their timers.
    const uint64_t sequence_;
    uint32_t timer_id_ = link::kNotScheduled;
    // That of the heap's entry, which is in another cache line.
    TimePoint deadline_ = kNever;
  };

  // Wakes the timers that are due.
  void start_round(TimePoint now);
  // Runs the timer that was woken first. Returns false if there is none, which ends the round.
  bool run_next_timer(TimePoint now);
  bool has_ready_timer() const { return !ready_timers_.empty(); }
  TimePoint get_next_deadline() const;

 private:
  link::TimerHeap<Timer> heap_;
  // Used only by start_round.
  std::vector<std::tuple<TimePoint, uint64_t, Timer*>> due_timers_;
  boost::intrusive::list<Timer, boost::intrusive::constant_time_size<false>> ready_timers_;
  uint64_t timer_count_ = 0;
};

}  // namespace listcast::gateway
