// The intervals from which the link layer derives its timeouts, together with measured round trips
// and packet intervals.
#pragma once

#include "base/time.h"

namespace listcast::link {

// How late a timer may run without meaning anything.
inline constexpr Duration kTimerGranularity = 1ms;
// A repetition this much later is unlikely to be lost together with its original.
inline constexpr Duration kRepetitionInterval = 10ms;
// Feedback of an active session shares a datagram with records after the first interval, and goes
// alone after the second. With audio every 20 ms it never needs a datagram of its own.
inline constexpr Duration kMinFeedbackInterval = 25ms;
inline constexpr Duration kMaxFeedbackInterval = 45ms;
// Three feedback intervals and some scheduling delay. A false alarm only moves traffic to a backup.
inline constexpr Duration kActiveSilenceTimeout = 150ms;
// An unanswered request is repeated after this long plus a round trip, and then with backoff.
inline constexpr Duration kRetryInterval = 200ms;
// This many unanswered requests in a row are no chance loss.
inline constexpr int kAttemptCount = 3;
// Bounds the effect of a pause, or of a peer that lies, on every timeout derived from the RTT.
inline constexpr Duration kMaxRtt = 1s;
// How long a record without priority waits for the pacer or the window.
inline constexpr Duration kDefaultMaxQueueDelay = 400ms;
// Media this late is useless to a conversation. A record is not repaired after this time.
inline constexpr Duration kMaxRepairAge = 1s;
// The result of an older datagram or record is final.
inline constexpr Duration kMaxResultAge = kMaxRepairAge + 2 * kMaxRtt;
// How long the longest pause and the minimum RTT are remembered.
inline constexpr Duration kMeasurementWindow = 5s;

}  // namespace listcast::link
