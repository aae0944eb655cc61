#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "lab/history/writer.h"

namespace listcast::lab {

// A hop's samples continue this long after a drop, so that a thin stream's loss is not overstated.
inline constexpr Duration kDropSampleLinger = 15s;

// The time_ns of an event for EventRecorder::record_event.
inline int64_t to_event_time(TimePoint time) {
  return time.time_since_epoch().count();
}

// Writes one thread's events and converts their times to the scenario clock. That clock's origin
// is known only once the initial calls are established, so earlier events wait in memory.
class EventRecorder {
 public:
  EventRecorder(const std::filesystem::path& directory, const std::string& name)
      : writer_(directory, name) {}

  void set_origin(TimePoint origin) { origin_ = origin; }
  void record_event(history::Event event);
  // Also writes the events from before set_origin.
  void flush_events();

 private:
  history::EventWriter writer_;
  std::optional<TimePoint> origin_;
  std::deque<history::Event> early_events_;
};

}  // namespace listcast::lab
