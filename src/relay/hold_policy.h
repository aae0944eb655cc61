#pragma once

#include <algorithm>
#include <functional>

#include "base/time.h"

namespace listcast::relay {

// Takes one worker's copies per second and returns the sum over all workers of its relay.
using CopyRateExchange = std::function<double(double)>;

// Decides how long a worker holds packets in order to send them as batches. Delay is spent only
// when it saves much CPU: none at low load, and the whole budget well before saturation.
//
// The budget is divided into ticks. The driver reads its sockets and flushes once per tick, so a
// packet has already waited up to one tick when it is read.
class HoldPolicy {
 public:
  explicit HoldPolicy(CopyRateExchange exchange) : exchange_(std::move(exchange)) {}

  void set_max_hold_time(Duration max_hold_time) { max_hold_time_ = max_hold_time; }
  // A packet that was read late is held that much less.
  void set_backlog_age(Duration age) { backlog_age_ = age; }
  // A thread that hardly sleeps saves nothing by waking less often. Shorter ticks then use the
  // budget more exactly (journal/cache-misses.md).
  void set_thread_busy(bool is_busy) { tick_count_ = is_busy ? kBusyTickCount : kTickCount; }
  void count_copies(size_t count) { copy_count_ += count; }
  void update_load(TimePoint now);

  // Zero if packets are not held.
  Duration get_tick() const { return hold_time_ / tick_count_; }

  // A copy for a relay link is not held beyond its tick, because such a link is busy enough to form
  // batches. The rest of the budget is worth more on the last hop. The deadline lies most of a tick
  // early, since a worker's turn within the tick varies.
  TimePoint get_downlink_deadline(TimePoint now, Duration held_time) const {
    return now + hold_time_ - get_read_delay() - held_time - get_tick() * 3 / 4;
  }
  // How long the packets of the current batch may have waited in the socket.
  Duration get_read_delay() const { return std::max(get_tick(), backlog_age_); }

 private:
  static constexpr int kTickCount = 3;
  static constexpr int kBusyTickCount = 6;

  CopyRateExchange exchange_;
  Duration max_hold_time_{};
  Duration hold_time_{};
  int tick_count_ = kTickCount;
  Duration backlog_age_{};
  TimePoint window_start_;
  size_t copy_count_ = 0;
  double rate_ = 0;
};

}  // namespace listcast::relay
