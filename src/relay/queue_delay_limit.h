#pragma once

#include <absl/container/flat_hash_map.h>

#include "link/timing.h"
#include "relay/packet_run.h"

namespace listcast::relay {

// How long video may wait for one paced downlink. A fixed limit would cut every frame that takes
// longer at the pacing rate, so the limit follows each track's largest frame in the backlog.
class QueueDelayLimit {
 public:
  // 0 is no limit.
  void set_pacing_rate(double bits_per_second) { bits_per_second_ = bits_per_second; }
  // Counts the video of `run`, which is about to be queued, and returns the limit.
  Duration add_run(const PacketRun& run, bool is_queue_empty);

 private:
  struct FrameSizes {
    size_t current = 0;
    size_t largest = 0;
  };

  double bits_per_second_ = 0;
  // Video without frame flags is not one large frame.
  bool has_frame_flags_ = false;
  absl::flat_hash_map<std::pair<MemberId, TrackId>, FrameSizes> frame_sizes_;
  // The sum of FrameSizes::largest, since requested keyframes arrive together.
  size_t burst_size_ = 0;
  bool has_oversized_frame_ = false;
  Duration limit_ = link::kDefaultMaxQueueDelay;
};

}  // namespace listcast::relay
