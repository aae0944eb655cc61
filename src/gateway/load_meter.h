#pragma once

#include <cstdint>

#include "base/time.h"

namespace listcast::gateway {

// Fractions of the processor time that a media thread can get.
struct Utilization {
  double total = 0;
  // What would remain if all video to browsers were shed.
  double audio = 0;

  Utilization operator*(double factor) const { return {total * factor, audio * factor}; }
  Utilization& operator+=(const Utilization& other) {
    return *this = {total + other.total, audio + other.audio};
  }
};

struct Load {
  // Smoothed over LoadMeter::kTimeConstant, so that a keyframe burst refuses no join.
  Utilization utilization;
  // These two are smoothed over a quarter of that time.
  Utilization recent_utilization;
  // The processor time between two reads of a socket. It keeps growing in a saturated thread.
  Duration round_duration{};
};

// All are cumulative.
struct ThreadTimes {
  Duration cpu_time{};
  // Waiting for work. Time that the host withholds from a busy thread is in neither duration.
  Duration idle_time{};
  // Of the handshake worker, which may have shared the processor and yields it to new members.
  Duration worker_time{};
};

// Smooths a media thread's counters into its Load. Sans-I/O.
class LoadMeter {
 public:
  // All are cumulative. The durations are as in ThreadTimes.
  struct Sample {
    TimePoint time;
    Duration cpu_time{};
    Duration idle_time{};
    Duration worker_time{};
    uint64_t round_count = 0;
    // From and to browsers.
    uint64_t packet_count = 0;
    // The part of `packet_count` that is video to browsers.
    uint64_t video_packet_count = 0;
  };

  // About this long after a change, the load shows two thirds of it.
  static constexpr Duration kTimeConstant = 1s;

  void add_sample(const Sample& sample);
  const Load& get_load() const { return load_; }

 private:
  Sample previous_;
  Load load_;
};

}  // namespace listcast::gateway
