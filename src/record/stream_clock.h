#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace listcast::record {

// Estimates the offsets that convert the media times of one stream, which are its unwrapped RTP
// timestamps, to other clocks.
class StreamClock {
 public:
  // `offset` is the report's wall time minus its media time. Reports of another `track_id` are of
  // another source, and replace the earlier ones.
  void add_report(uint8_t track_id, Duration offset);
  // `offset` is the least arrival time minus media time among this frame and the next ones.
  void add_arrival(TimePoint arrival_time, Duration offset);

  // For a stream whose first report follows steps of the clock that `other` has seen.
  void inherit_clock_steps(const StreamClock& other) { past_steps_ = other.sum_clock_steps(); }

  // Gives the sender's wall time, without the steps of its clock.
  std::optional<Duration> get_sender_offset() const {
    return reported_offset_ ? std::optional(*reported_offset_ - sum_clock_steps()) : std::nullopt;
  }
  // Gives the local time at which a frame arrives with the least recent delay.
  std::optional<Duration> get_arrival_offset() const {
    return arrivals_.empty() ? std::nullopt : std::optional(arrivals_.front().offset);
  }

 private:
  struct Arrival {
    TimePoint time;
    Duration offset{};
  };

  // A step of the reports is one of the sender's clock unless the arrivals follow it.
  struct Step {
    Duration size{};
    // The arrival offset at the report before it.
    Duration arrival_offset{};
  };

  Duration sum_clock_steps() const;

  std::deque<Duration> reported_offsets_;
  uint8_t reporting_track_id_ = 0;
  // Their median.
  std::optional<Duration> reported_offset_;
  // At the last report, or at the first frame if that is later.
  std::optional<Duration> report_arrival_offset_;
  Step last_step_;
  Duration past_steps_{};
  // Both members ascend.
  std::deque<Arrival> arrivals_;
};

}  // namespace listcast::record
