#pragma once

#include <array>

#include "base/time.h"
#include "telemetry/types.h"

namespace listcast::telemetry {

// Long enough for 600 audio packets; short enough that a verdict clears within 15 s of the last
// drop.
inline constexpr int64_t kWindowSeconds = 12;

// A path that loses over 1% of an audio stream for 10 s loses at least 6 packets, so one of up to
// five lossy hops loses this many.
inline constexpr uint64_t kMinLostCount = 2;

// If five hops together lose over 1%, one of them loses this much.
inline constexpr double kHopLossRatio = 0.002;
// A verdict lasts until the loss falls below this.
inline constexpr double kSporadicLossRatio = kHopLossRatio / 2;

// Whether `count` shows loss of at least `min_ratio` that is not noise.
inline bool is_significant(const LossCount& count, double min_ratio) {
  return count.lost >= kMinLostCount && count.get_ratio() >= min_ratio;
}

// Sums packet counts over the last kWindowSeconds, in one-second buckets.
class LossWindow {
 public:
  void add(TimePoint now, uint64_t sent_count, uint64_t lost_count) {
    const int64_t second = std::max(get_second(now), newest_second_);
    for (int64_t stale = std::max(newest_second_, second - kWindowSeconds); stale < second;) {
      buckets_[++stale % kWindowSeconds] = {};
    }
    newest_second_ = second;
    Bucket& bucket = buckets_[second % kWindowSeconds];
    bucket.sent = add_saturating(bucket.sent, sent_count);
    bucket.lost = add_saturating(bucket.lost, lost_count);
    if (lost_count > 0) last_loss_time_ = std::max(last_loss_time_, now);
  }

  // Adds the loss of datagrams that an earlier call has counted as sent. It goes to the newest
  // bucket, unless that would keep it in the window for over 15 s from `drop_time`.
  void add_settled_loss(TimePoint drop_time, uint64_t lost_count) {
    const int64_t second = std::min(newest_second_, get_second(drop_time + 15s) - kWindowSeconds);
    if (second <= newest_second_ - kWindowSeconds) return;
    uint32_t& count = buckets_[second % kWindowSeconds].lost;
    count = add_saturating(count, lost_count);
    last_loss_time_ = std::max(last_loss_time_, drop_time);
  }

  // Returns the time since loss was last added, at most the length of the window.
  Duration get_loss_age(TimePoint now) const {
    return now - std::max(last_loss_time_, now - kWindowSeconds * 1s);
  }

  // Returns the sum of the newest `second_count` buckets, the current partial one included.
  LossCount get_sum(TimePoint now, int64_t second_count = kWindowSeconds) const {
    LossCount sum;
    const int64_t first = std::max(get_second(now), newest_second_) - second_count + 1;
    for (int64_t second = std::max<int64_t>(first, 0); second <= newest_second_; ++second) {
      const Bucket& bucket = buckets_[second % kWindowSeconds];
      sum += {bucket.sent, bucket.lost};
    }
    return sum;
  }

  // Returns the counts of the second that contains `time`, or zeros outside the window.
  LossCount get_bucket(TimePoint time) const {
    const int64_t second = get_second(time);
    if (second < 0 || second > newest_second_ || second <= newest_second_ - kWindowSeconds)
      return {};
    const Bucket& bucket = buckets_[second % kWindowSeconds];
    return {bucket.sent, bucket.lost};
  }

 private:
  struct Bucket {
    uint32_t sent = 0;
    uint32_t lost = 0;
  };

  static int64_t get_second(TimePoint now) { return now.time_since_epoch() / 1s; }
  static uint32_t add_saturating(uint32_t value, uint64_t increment) {
    return value + static_cast<uint32_t>(std::min<uint64_t>(increment, UINT32_MAX - value));
  }

  std::array<Bucket, kWindowSeconds> buckets_{};
  int64_t newest_second_ = 0;
  TimePoint last_loss_time_ = TimePoint::min();
};

}  // namespace listcast::telemetry
