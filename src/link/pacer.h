#pragma once

#include <memory>
#include <optional>

#include "base/token_bucket.h"
#include "link/mean_rate_limiter.h"

namespace listcast::link {

// Long enough to form batches, and short against a home router's queue.
inline constexpr Duration kDefaultBurstDuration = 10ms;

// Limits the wire rate of one session, or of all sessions of an endpoint.
class Pacer {
 public:
  // 0 turns the limit off.
  void set_rate(TimePoint now, double bits_per_second, Duration burst_duration);
  // Replaces the rate until `end`.
  void start_capacity_probe(TimePoint now, double bits_per_second, TimePoint end);

  // See MeanRateLimiter::set_limit. Bytes count from the first call on, and probes obey it too.
  void set_mean_limit(TimePoint now, double bits_per_second, double reserved_bits_per_second);
  void forget_bytes(TimePoint time) {
    if (mean_) mean_->forget_bytes(time);
  }
  // The bytes that count toward the mean limit, for a successor on the same link.
  MeanRateLimiter get_mean_history() const { return mean_ ? *mean_ : MeanRateLimiter{}; }
  void set_mean_history(const MeanRateLimiter& history) {
    mean_ = std::make_unique<MeanRateLimiter>(history);
    mean_->set_limit(TimePoint::min(), 0, 0);
  }
  bool is_limiting() const { return bucket_ || limits_mean(); }
  // Returns how many bytes may be sent. One more record may be sent unless this is negative.
  double get_allowance(TimePoint now);
  // The same under the mean limit alone.
  double get_mean_allowance(TimePoint now);
  void charge_bytes(TimePoint now, size_t wire_size);
  // Returns when to send next. Requires is_limiting().
  TimePoint get_release_time() const;

 private:
  bool limits_mean() const { return mean_ && mean_->is_limiting(); }
  void update_bucket(TimePoint now);

  std::optional<TokenBucket> bucket_;
  std::unique_ptr<MeanRateLimiter> mean_;
  double bits_per_second_ = 0;
  Duration burst_duration_{};
  double probe_bits_per_second_ = 0;
  TimePoint probe_end_ = kNever;  // kNever without a probe
  double max_deficit_ = 0;
};

}  // namespace listcast::link
