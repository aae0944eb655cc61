#pragma once

#include "base/time.h"

namespace listcast::client {

// The durations of paths/ and control/ that no measurement supplies. Every timeout there is a
// measured round trip plus a multiple of one of them, whether or not the call has media.
struct TimingProfile {
  // Added to a round trip, for batching and scheduling at the other end.
  Duration answer_margin = 50ms;
  // The longest round trip that the promises cover. It stands in for one that is not measured yet.
  Duration max_round_trip = 400ms;
  // By then the overlay and the other members have adapted to a failure (P5).
  Duration convergence_time = 1s;
  // What the 2 s of P2 leave, after a NAT rebinding, if the directory is as far as the promises
  // cover.
  Duration keepalive_interval = 1100ms;
  // A standby that has restarted unnoticed costs two more round trips when it is needed.
  Duration standby_check_interval = 1500ms;
  // How long a relay has to work before its clients return, and how long a surplus session stays
  // open.
  Duration hold_down_time = 5s;
  // Tolerates one lost datagram within a NAT mapping timeout of 30 s.
  Duration pinhole_interval = 10s;
};

inline constexpr TimingProfile kTiming;

}  // namespace listcast::client
