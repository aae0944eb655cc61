#pragma once

#include <utility>

#include "base/time.h"

namespace listcast::relay {

// Decides which feedback frames of one link the route advertisement accompanies. An advertisement
// never has a datagram of its own, so the datagram rate does not depend on how often routes change.
class AdvertisementSchedule {
 public:
  // Call it once per feedback frame, with the advertisement's current `version`.
  bool select_frame(TimePoint now, uint32_t version) {
    if (std::exchange(version_, version) != version) remaining_count_ = kTransmissionCount;
    if (remaining_count_ == 0 && now < send_time_ + kRefreshInterval) return false;
    if (remaining_count_ > 0) --remaining_count_;
    send_time_ = now;
    return true;
  }

 private:
  // Advertisements are not acknowledged.
  static constexpr int kTransmissionCount = 4;
  static constexpr Duration kRefreshInterval = 15s;

  uint32_t version_ = 0;
  int remaining_count_ = 0;
  TimePoint send_time_;
};

}  // namespace listcast::relay
