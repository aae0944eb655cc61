// The durations and limits that several parts of a replica share.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace listcast::directory {

// Each node challenges each peer this often, and so learns the peer's state.
inline constexpr Duration kChallengeInterval = 100ms;
// What a challenge has said holds this long. A peer that runs sends ten in that time.
inline constexpr Duration kChallengeLifetime = 10 * kChallengeInterval;
// Timers and challenges run several times a second. A longer silence of this process or of a peer
// is a pause, in which its machine may have been restored. A shorter one is loss or overload.
inline constexpr Duration kPauseThreshold = 4s;

// Added to a peer's round-trip time before a retransmission. Covers an fsync and a busy event loop.
inline constexpr Duration kRetransmissionMargin = 80ms;
// A message can wait this long, in a queue or to share a datagram, and cause no retransmission.
inline constexpr Duration kMaxMessageDelay = kRetransmissionMargin / 2;
// Time for the proposer's push, its acknowledgement and the report, at a 340 ms round trip.
inline constexpr Duration kStandbyPushDelay = 550ms;
// The time that a node may spend on a request, so that its client still reports the outcome within
// membership::kOutcomeTimeout. A request that no accept has carried by then is refused, and a disk
// whose write takes longer is stalled.
inline constexpr Duration kProcessingTimeout = 2s;

// A node that is behind its socket drops handshakes, which cost as much as ten polls, before the
// delay makes its established clients retransmit.
inline constexpr Duration kMaxHandshakeQueueDelay = 100ms;

// The timers of one kind that run between two reads of the sockets.
inline constexpr double kMaxTimerBurst = 256;

}  // namespace listcast::directory
