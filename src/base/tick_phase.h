#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace listcast {

// The instants at which a session runs its periodic tasks. Such a task's code has left the cache by
// its next run, so sessions that share a phase share the cost of loading it, and their wakeups of
// other threads (journal/gateway-tick-phases.md).
class TickPhase {
 public:
  // Without a phase, each task keeps its own.
  TickPhase() = default;
  // For the session at `index` among those of a thread. Groups of sessions share the instants of
  // tasks of up to 100 ms, and smaller groups those of the longer tasks of each second. Threads
  // that share a host differ in `first_group`.
  explicit TickPhase(size_t index, uint16_t first_group = 0)
      : origin_(
            TimePoint(static_cast<int64_t>(first_group + index / kGroupSize) * kGroupOffset +
                      static_cast<int64_t>(index % kGroupSize / kSubgroupSize) * kSubgroupOffset)) {
  }

  // Returns the first instant after `now` of a task with `interval`, if there is a phase.
  std::optional<TimePoint> find_next_tick(TimePoint now, Duration interval) const {
    if (!origin_) return std::nullopt;
    return now + interval - ((now - *origin_) % interval + interval) % interval;
  }
  // For a task whose interval matters: it reaches the phase by shortening `interval`, each time by
  // at most a fifth.
  TimePoint get_next_time(TimePoint now, Duration interval) const {
    return std::max(find_next_tick(now, interval).value_or(now + interval),
                    now + interval - interval / 5);
  }

 private:
  // Both bound the time for which one instant's tasks delay media, to about 1 ms.
  static constexpr size_t kGroupSize = 32;
  static constexpr size_t kSubgroupSize = 8;
  // Consecutive groups use all five multiples of 20 ms within 100 ms, and all 50 within a second.
  static constexpr Duration kGroupOffset = 420ms;
  static constexpr Duration kSubgroupOffset = 100ms;

  std::optional<TimePoint> origin_;
};

}  // namespace listcast
