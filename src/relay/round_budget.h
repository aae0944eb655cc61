#pragma once

#include <algorithm>
#include <utility>

#include "relay/load.h"

namespace listcast::relay {

// Limits the video that a core forwards between two reads of its sockets. The excess waits in the
// core's scheduler, where audio and feedback overtake it (journal/overload.md). The limit follows
// from how long the sockets had to wait for the previous round, so it fits any processor or quota.
class RoundBudget {
 public:
  // The longest round. A receiver gets one send per round, so longer rounds carry more.
  static constexpr Duration kMaxRoundDuration = 25ms;
  // A thread that sheds spends delay on larger batches. Its idle time then shows how much more
  // fits.
  static constexpr Duration kSheddingTick = 20ms;

  bool has_room() const { return copy_count_ < limit_ && !is_blocked_; }
  // Whether the interface takes no more, whatever the round has forwarded.
  bool is_blocked() const { return is_blocked_; }
  void count_copies(size_t count) { copy_count_ += count; }

  // `is_behind` allows rounds that delay audio noticeably.
  void begin_round(bool is_behind) {
    previous_copy_count_ = std::exchange(copy_count_, 0);
    was_exhausted_ = previous_copy_count_ >= limit_;
    if (was_exhausted_) limit_ = 2 * previous_copy_count_;
    if (!is_behind) limit_ = std::min(limit_, kUsualLimit);
  }

  void set_backlog(const Backlog& backlog) {
    is_blocked_ = backlog.send_delay > kMaxRoundDuration;
    const double excess = std::max(to_seconds(backlog.age) / to_seconds(kMaxRoundDuration),
                                   backlog.buffer_fill / Backlog::kCriticalBufferFill);
    if (excess <= (was_exhausted_ ? 0.5 : 1)) return;
    limit_ = std::clamp(static_cast<size_t>(static_cast<double>(previous_copy_count_) / excess),
                        kMinLimit, limit_);
  }

 private:
  // About 4 ms of a whole processor's time.
  static constexpr size_t kUsualLimit = 2000;
  static constexpr size_t kMinLimit = 16;

  size_t limit_ = kUsualLimit;
  size_t copy_count_ = 0;
  size_t previous_copy_count_ = 0;
  bool was_exhausted_ = false;
  bool is_blocked_ = false;
};

}  // namespace listcast::relay
