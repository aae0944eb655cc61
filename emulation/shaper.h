#pragma once

#include <algorithm>

#include "base/time.h"

namespace listcast::emulation {

// A token bucket that starts full and schedules departures in advance, like Linux's tbf.
class Shaper {
 public:
  // `bits_per_second` is positive, and may be infinite.
  Shaper(double bits_per_second, size_t burst_bytes)
      : nanoseconds_per_byte_(8e9 / bits_per_second), burst_bytes_(burst_bytes) {}

  // Returns when the bucket holds `size` tokens, after all recorded departures.
  TimePoint get_departure_time(TimePoint now, size_t size) const {
    return std::max(now, full_time_ - get_refill_duration(std::max(burst_bytes_, size) - size));
  }

  void record_departure(TimePoint time, size_t size) {
    full_time_ = std::max(full_time_, time) + get_refill_duration(size);
    last_departure_time_ = time;
  }

  // Recorded departures keep their times.
  void set_rate(TimePoint now, double bits_per_second) {
    const TimePoint change_time = std::max(now, last_departure_time_);
    const double nanoseconds_per_byte = 8e9 / bits_per_second;
    if (full_time_ > change_time) {
      full_time_ = change_time + from_seconds(to_seconds(full_time_ - change_time) *
                                              nanoseconds_per_byte / nanoseconds_per_byte_);
    }
    nanoseconds_per_byte_ = nanoseconds_per_byte;
  }

  Duration get_refill_duration(size_t size) const {
    return Duration(static_cast<int64_t>(static_cast<double>(size) * nanoseconds_per_byte_));
  }

 private:
  double nanoseconds_per_byte_;
  size_t burst_bytes_;
  TimePoint full_time_;
  TimePoint last_departure_time_;
};

}  // namespace listcast::emulation
