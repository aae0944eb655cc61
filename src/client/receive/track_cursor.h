#pragma once

#include "base/ids.h"
#include "base/time.h"
#include "wire/records.h"

namespace listcast::client {

// One receiver's position in a track while nothing of it is missing, waiting or filtered. The next
// packet then changes only the cursor, which has the size of half a cache line. Closing the cursor
// passes its progress to the track's TrackReceiver and Peer (journal/local-delivery.md).
struct TrackCursor {
  MemberId sender{};
  TrackId track{};
  wire::MediaClass media_class = wire::MediaClass::kAudio;
  // Both describe the newest packet.
  bool is_end_of_frame = false;
  TimePoint arrival_time;
  // When the cursor was opened, and now.
  uint64_t first_sequence = 0;
  uint64_t next_sequence = 0;
};

}  // namespace listcast::client
