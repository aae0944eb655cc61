#pragma once

#include "base/token_bucket.h"

namespace listcast::relay {

// Decides when a relay sends its route advertisement to all neighbors. The rate is limited, because
// an overloaded relay sees its links flap, and more advertisements would overload its neighbors.
class AdvertisementSchedule {
 public:
  // An urgent change affects media. The others leave it a reserve.
  void handle_change(TimePoint now, bool is_urgent) {
    is_urgent_ |= is_urgent;
    repetition_count_ = 0;
    earliest_time_ = std::max(now, send_time_ + kMinInterval);
  }

  void record_send(TimePoint now) {
    budget_.consume(now, 1);
    is_urgent_ = false;
    send_time_ = now;
    earliest_time_ = now + kFirstRepetitionInterval * (1 << (2 * repetition_count_));
    repetition_count_ = std::min(repetition_count_ + 1, kMaxRepetitionCount);
  }

  TimePoint get_deadline() const {
    return std::max(earliest_time_, budget_.get_available_time(is_urgent_ ? 1 : 1 + kReserve));
  }

 private:
  static constexpr double kRatePerSecond = 2;
  static constexpr double kBurstSize = 6;
  static constexpr double kReserve = 3;
  // Changes within this interval share one advertisement.
  static constexpr Duration kMinInterval = 20ms;
  // Advertisements are not acknowledged. One is repeated after 0.2, 0.8 and 3.2 s, then every 12.8
  // s.
  static constexpr Duration kFirstRepetitionInterval = 200ms;
  static constexpr int kMaxRepetitionCount = 3;

  TokenBucket budget_{kRatePerSecond, kBurstSize};
  TimePoint earliest_time_ = kNever;
  TimePoint send_time_ = TimePoint::min();
  int repetition_count_ = 0;
  bool is_urgent_ = false;
};

}  // namespace listcast::relay
