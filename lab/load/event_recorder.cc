#include "lab/load/event_recorder.h"

#include <utility>

namespace listcast::lab {

void EventRecorder::record_event(history::Event event) {
  if (!origin_) {
    early_events_.push_back(std::move(event));
    return;
  }
  const int64_t origin_ns = to_event_time(*origin_);
  std::visit(
      [&](auto& fields) {
        if constexpr (requires { fields.time_ns; }) fields.time_ns -= origin_ns;
        if constexpr (requires { fields.from_ns; }) fields.from_ns -= origin_ns;
      },
      event);
  writer_.write_event(std::move(event));
}

void EventRecorder::flush_events() {
  for (history::Event& event : std::exchange(early_events_, {})) record_event(std::move(event));
  writer_.flush();
}

}  // namespace listcast::lab
