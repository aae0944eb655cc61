#pragma once

#include "client/common/peer.h"
#include "client/common/repair_message.h"
#include "wire/records.h"

namespace listcast::client {

// Whether `sender` has sent the packet after it learned that this member has a newer host.
bool follows_later_move(const Peer& sender, const wire::MediaHeader& header);

// Finds the first packet of a track for a member that has resumed on this host. The previous host
// may have delivered a packet that arrives here late: as a repair, through a slower relay, or from
// a stalled previous host of its sender. See journal/bug-repeated-audio-after-a-move.md.
class TrackStart {
 public:
  // `introduction_time` is when this host learned of the sender.
  explicit TrackStart(TimePoint introduction_time) : introduction_time_(introduction_time) {}

  // Returns whether the record is the track's first, which needs `can_start`, or follows that.
  bool admit_record(TimePoint now, const Peer& sender, const wire::MediaHeader& header,
                    bool can_start = true);

 private:
  TimePoint introduction_time_;
  uint64_t min_sequence_ = 0;
  bool has_started_ = false;
};

}  // namespace listcast::client
