#pragma once

#include <deque>

#include "base/time.h"
#include "webrtc/counters.h"

namespace listcast::webrtc {

// Counts the loss of one direction by transport-wide sequence numbers. A missing packet counts only
// once it can no longer be a reordered one.
class LossCounter {
 public:
  // Takes the first result of each packet, in the order of `sequence`.
  void add_result(TimePoint now, uint16_t sequence, bool is_missing);
  // Takes a packet that may have been missing at first.
  void add_late_arrival(uint16_t sequence);
  const LossCount& get_count() const { return count_; }

 private:
  struct MissingPacket {
    TimePoint time;
    uint16_t sequence = 0;
  };

  std::deque<MissingPacket> missing_packets_;
  LossCount count_;
};

}  // namespace listcast::webrtc
