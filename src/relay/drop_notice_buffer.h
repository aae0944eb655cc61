#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "relay/packet_run.h"

namespace listcast::relay {

// Turns the video that a core sheds into drop notices. It collects them for a moment, so that a
// shed stream costs less than half of an audio stream, however many packets it has.
class DropNoticeBuffer {
 public:
  // Ignores all but video.
  void add_run(TimePoint now, const PacketRun& run);
  // kNever if the buffer is empty.
  TimePoint get_deadline() const { return deadline_; }
  // Empties the buffer.
  std::vector<PacketRun> take_notices();

 private:
  struct Notice {
    TimePoint arrival_time;
    telemetry::Hop from;
    wire::MediaHeader header;
  };

  struct StreamNotices {
    size_t count = 0;
    size_t last_index = 0;  // In `notices_`
  };

  std::vector<Notice> notices_;
  // The branches of one stream differ in their first receiver.
  absl::flat_hash_map<std::pair<telemetry::StreamId, MemberId>, StreamNotices> streams_;
  TimePoint deadline_ = kNever;
};

}  // namespace listcast::relay
