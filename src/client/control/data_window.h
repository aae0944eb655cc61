// How a member's data messages adapt to its uplink.
#pragma once

#include <algorithm>
#include <utility>

#include "base/token_bucket.h"
#include "link/types.h"

namespace listcast::client {

// Above the time for which a fragment and its acknowledgement can wait for other records.
inline constexpr Duration kMaxDataQueueDelay = 100ms;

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
    if (queue_delay_ > kMaxDataQueueDelay && follows_reduction) {
      size_ = std::max(size_ / 2, kMinSize);
      reduction_time_ = now;
    } else if (queue_delay_ <= kMaxDataQueueDelay / 2 && 2 * transit_size >= size_) {
      size_ = std::min(size_ + sample.acknowledged_size / 2, kMaxSize);
    }
  }

 private:
  static constexpr size_t kMinSize = 2400;
  static constexpr size_t kMaxSize = 256 * 1024;

  size_t size_ = 4 * kMinSize;
  Duration queue_delay_{};
  TimePoint reduction_time_;
};

// Nobody acknowledges lossy data, so its rate follows what the relay reports of the uplink.
class LossyDataLimit {
 public:
  // When the next fragment may leave.
  TimePoint get_available_time() const { return budget_.get_available_time(0); }

  // `session` is that with the relay, or null.
  void add_fragment(TimePoint now, size_t size, const link::SessionStatistics* session) {
    budget_.consume(now, size);
    if (session == nullptr || now < update_time_ + kUpdateInterval) return;
    const double duration = to_seconds(now - std::exchange(update_time_, now));
    const link::DirectionCounters& counters = session->outbound;
    const link::DirectionCounters previous = std::exchange(counters_, counters);
    // The counters of another session, or those before a pause, say nothing about this rate.
    if (counters.expected_count <= previous.expected_count ||
        counters.received_count < previous.received_count ||
        duration > 4 * to_seconds(kUpdateInterval)) {
      return;
    }
    const double delivery_ratio = 1.0 * (counters.received_count - previous.received_count) /
                                  (counters.expected_count - previous.expected_count);
    const double received_rate = (counters.received_bytes - previous.received_bytes) / duration;
    const bool is_congested =
        session->outbound_queue_delay > kMaxDataQueueDelay || delivery_ratio < kMinDeliveryRatio;
    rate_ = std::clamp(is_congested ? 0.8 * std::min(rate_, received_rate) : 1.1 * rate_, kMinRate,
                       kMaxRate);
    budget_.set_rate(now, rate_, rate_ * kBurstSeconds);
  }

 private:
  // In bytes per second.
  static constexpr double kMinRate = 12'000;
  static constexpr double kMaxRate = 250'000;
  static constexpr double kBurstSeconds = 0.128;
  // Random loss is rarely higher.
  static constexpr double kMinDeliveryRatio = 0.8;
  static constexpr Duration kUpdateInterval = 300ms;

  double rate_ = kMaxRate;
  TokenBucket budget_{kMaxRate, kMaxRate* kBurstSeconds};
  TimePoint update_time_;
  link::DirectionCounters counters_;
};

}  // namespace listcast::client
