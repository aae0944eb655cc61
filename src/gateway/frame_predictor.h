#pragma once

#include <utility>

#include "base/time.h"
#include "rtp/packet.h"

namespace listcast::gateway {

// Predicts when the next packet of a browser's video frame arrives, from the parts of SRTP that are
// not encrypted. A wrong prediction costs only a send, or a wait that the relays deduct.
class FramePredictor {
 public:
  // Takes each datagram of the browser. Returns kNever unless it is a video packet before the last
  // of its frame.
  TimePoint predict_next_arrival(TimePoint arrival_time, ByteView datagram) {
    if (datagram.size() < 2 || rtp::is_rtcp(datagram)) return kNever;
    const bool has_marker = (datagram[1] & kMarkerBit) != 0;
    if (!has_marker && datagram.size() < kMinFramePartSize) return kNever;
    const TimePoint previous_time = std::exchange(part_time_, has_marker ? kNever : arrival_time);
    if (previous_time != kNever) packet_interval_ = arrival_time - previous_time;
    return has_marker ? kNever : arrival_time + packet_interval_;
  }

 private:
  static constexpr uint8_t kMarkerBit = 0x80;
  // Packetizers fill at least half of each such packet, and audio is smaller.
  static constexpr size_t kMinFramePartSize = 500;

  // Of the latest packet of an incomplete frame.
  TimePoint part_time_ = kNever;
  // The latest between two packets of one frame.
  Duration packet_interval_{};
};

}  // namespace listcast::gateway
