#pragma once

#include <vector>

#include "base/time.h"
#include "listcast/types.h"

namespace listcast::client {

// A recently used track of a member with local peers. No relay sees what it sends to those.
struct LocalStream {
  uint8_t track_id = 0;
  TrackKind kind = TrackKind::kAudio;
  TimePoint send_time;
  // The member ids that its last packet listed, and the local ones among them.
  std::vector<uint32_t> receivers;
  std::vector<uint32_t> local_receivers;
};

}  // namespace listcast::client
