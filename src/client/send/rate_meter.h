#pragma once

#include "base/time.h"

namespace listcast::client {

// Measures the bit rate of one track, averaged over its keyframes.
class RateMeter {
 public:
  void count_packet(TimePoint now, size_t wire_size, bool is_keyframe) {
    if (interval_size_ == 0 && total_duration_ == 0ns) interval_start_ = now;
    interval_size_ += wire_size;
    if (!is_keyframe) interval_delta_size_ += wire_size;
    ++interval_packet_count_;
  }

  // Closes the current interval if it is long enough. `target_rate` is what the source was told to
  // send, with headers.
  void close_interval(TimePoint now, double target_rate);

  // Discards the current interval, which a pause has cut short.
  void restart_interval(TimePoint now) {
    interval_start_ = now;
    interval_size_ = interval_delta_size_ = interval_packet_count_ = 0;
  }

  // Both are 0 until the first interval has closed.
  double get_bits_per_second() const { return to_rate(total_size_ * 8); }
  double get_packets_per_second() const { return to_rate(total_packet_count_); }
  // Follows the bit rate in steps, so that announcing it takes few messages.
  uint32_t get_announced_kbps() const { return announced_kbps_; }
  // Whether the source was last seen to obey a target below its mean rate.
  bool follows_target() const { return follows_target_; }

 private:
  double to_rate(double amount) const {
    return total_duration_ > 0ns ? amount / to_seconds(total_duration_) : 0;
  }

  TimePoint interval_start_;
  size_t interval_size_ = 0;
  size_t interval_delta_size_ = 0;  // Without keyframes
  size_t interval_packet_count_ = 0;
  // Sums over past intervals with exponentially decreasing weights.
  double total_size_ = 0;
  double total_delta_size_ = 0;
  double total_packet_count_ = 0;
  Duration total_duration_{};
  // Consecutive intervals far above (positive) or below (negative) the average.
  int outlier_count_ = 0;
  // Consecutive intervals that contradict `follows_target_`.
  int contradiction_count_ = 0;
  bool follows_target_ = false;
  uint64_t closed_interval_count_ = 0;
  uint32_t announced_kbps_ = 0;
};

}  // namespace listcast::client
