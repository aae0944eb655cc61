#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace listcast::rtp {

// Spaces the keyframe requests for one stream. The interval doubles while they keep coming.
class KeyframeBackoff {
 public:
  // Browsers ignore keyframe requests that are closer together.
  static constexpr Duration kMinInterval = 310ms;
  static constexpr Duration kMaxInterval = 8 * kMinInterval;

  TimePoint get_ready_time() const { return request_time_ + interval_; }

  // Counts a request and returns true, unless it is too early.
  bool try_request(TimePoint now) {
    if (now < get_ready_time()) return false;
    const bool is_repetition =
        !std::exchange(is_answered_, false) && now < get_ready_time() + kMaxInterval / 2;
    interval_ = is_repetition ? std::min(2 * interval_, kMaxInterval) : kMinInterval;
    request_time_ = now;
    return true;
  }

  // A keyframe has started, so the next request repeats none.
  void reset_interval() {
    interval_ = kMinInterval;
    is_answered_ = true;
  }

 private:
  TimePoint request_time_ = TimePoint::min();
  Duration interval_ = kMinInterval;
  bool is_answered_ = false;
};

}  // namespace listcast::rtp
