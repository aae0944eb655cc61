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

  // Gives the sender's wall time. It is the median of the recent reports.
  std::optional<Duration> get_sender_offset() const { return sender_offset_; }
  // Gives the local time at which a frame arrives with the least recent delay.
  std::optional<Duration> get_arrival_offset() const {
    return arrivals_.empty() ? std::nullopt : std::optional(arrivals_.front().offset);
  }

 private:
  struct Arrival {
    TimePoint time;
    Duration offset{};
  };

  std::deque<Duration> reported_offsets_;
  uint8_t reporting_track_id_ = 0;
  std::optional<Duration> sender_offset_;
  // Both members ascend.
  std::deque<Arrival> arrivals_;
};

}  // namespace listcast::record
