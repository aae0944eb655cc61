#pragma once

#include <algorithm>

#include "base/time.h"

namespace listcast {

// A rate limiter that starts full.
class TokenBucket {
 public:
  TokenBucket(double tokens_per_second, double capacity)
      : tokens_per_second_(tokens_per_second), capacity_(capacity), tokens_(capacity) {}

  // Takes `count` tokens and returns true, or takes none and returns false.
  bool try_consume(TimePoint now, double count = 1) {
    if (get_tokens(now) < count) return false;
    tokens_ -= count;
    return true;
  }

  // Takes `count` tokens even if that leaves the balance negative.
  void consume(TimePoint now, double count) { tokens_ = get_tokens(now) - count; }

  double get_tokens(TimePoint now) {
    if (now > refill_time_) {
      tokens_ = std::min(capacity_, tokens_ + to_seconds(now - refill_time_) * tokens_per_second_);
      refill_time_ = now;
    }
    return tokens_;
  }

  // Returns when the balance reaches `count`, which is at most the capacity.
  TimePoint get_available_time(double count) const {
    return refill_time_ + from_seconds(std::max(0.0, count - tokens_) / tokens_per_second_) + 1ns;
  }

  // Changes the limits and keeps the balance.
  void set_rate(TimePoint now, double tokens_per_second, double capacity) {
    tokens_ = std::min(get_tokens(now), capacity);
    tokens_per_second_ = tokens_per_second;
    capacity_ = capacity;
  }

 private:
  double tokens_per_second_;
  double capacity_;
  double tokens_;
  TimePoint refill_time_;
};

}  // namespace listcast
