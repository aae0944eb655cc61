#pragma once

#include <algorithm>

#include "base/time.h"

namespace listcast::client {

// Limits the reliable data in transit to all remote receivers together, so that it adds little
// delay to the sender's uplink. Each hop repairs its own loss, which therefore shows as delay too.
class DataCongestionWindow {
 public:
  struct Sample {
    // Of the oldest of the acknowledged fragments.
    TimePoint send_time;
    size_t acknowledged_size = 0;
  };

  size_t get_size() const { return size_; }
  // The latest round trip's excess over the shortest one.
  Duration get_queue_delay() const { return queue_delay_; }

  // `min_round_trip_time` belongs to the sample's receiver. `transit_size` precedes the sample.
  void add_sample(TimePoint now, const Sample& sample, size_t transit_size,
                  Duration& min_round_trip_time) {
    const Duration round_trip_time = now - sample.send_time;
    const bool follows_reduction = sample.send_time >= reduction_time_;
    // The smallest window builds no queue, so a longer round trip then means a longer path.
    if (round_trip_time < min_round_trip_time || (size_ == kMinSize && follows_reduction))
      min_round_trip_time = round_trip_time;
    queue_delay_ = round_trip_time - min_round_trip_time;
    if (queue_delay_ > kMaxQueueDelay && follows_reduction) {
      size_ = std::max(size_ / 2, kMinSize);
      reduction_time_ = now;
    } else if (queue_delay_ <= kMaxQueueDelay / 2 && 2 * transit_size >= size_) {
      size_ = std::min(size_ + sample.acknowledged_size / 2, kMaxSize);
    }
  }

 private:
  static constexpr size_t kMinSize = 2400;
  static constexpr size_t kMaxSize = 256 * 1024;
  // Above the time for which a fragment and its acknowledgement can wait for other records.
  static constexpr Duration kMaxQueueDelay = 100ms;

  size_t size_ = 4 * kMinSize;
  Duration queue_delay_{};
  TimePoint reduction_time_;
};

}  // namespace listcast::client
