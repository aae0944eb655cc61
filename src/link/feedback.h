#pragma once

#include "link/format.h"

namespace listcast::link {

// Writes and reads the measurements in feedback frames, for one epoch of a session.
class FeedbackCodec {
 public:
  // `flags` are the liveness flags.
  FeedbackFrame build_frame(TimePoint now, uint8_t flags, const DirectionCounters& inbound);

  // Updates `statistics.outbound` and `statistics.smoothed_rtt`. The caller passes only the frames
  // of datagrams that no later feedback has overtaken.
  FeedbackSample read_frame(TimePoint now, const FeedbackFrame& frame,
                            SessionStatistics& statistics);

 private:
  // The peer's clock minus ours when its first frame arrived, modulo 2^32 microseconds.
  std::optional<uint32_t> clock_offset_;
  Duration peer_time_{};
  uint32_t peer_send_time_ = 0;
  uint32_t receive_time_ = 0;
  TimePoint rtt_sample_time_ = TimePoint::min();
  bool has_new_echo_ = false;
};

}  // namespace listcast::link
