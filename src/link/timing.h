// The intervals and ages that several parts of the link layer share.
#pragma once

#include "base/time.h"

namespace listcast::link {

// How late a timer may run without meaning anything.
inline constexpr Duration kTimerGranularity = 1ms;
// Feedback of an active session shares a datagram with records after the first interval, and goes
// alone after the second. With audio every 20 ms it never needs a datagram of its own.
inline constexpr Duration kMinFeedbackInterval = 25ms;
inline constexpr Duration kMaxFeedbackInterval = 45ms;
// A repetition this much later is unlikely to share the fate of its original.
inline constexpr Duration kRepetitionInterval = 10ms;
// Media this late is useless to a conversation. A record is not repaired after this time.
inline constexpr Duration kMaxRepairAge = 1s;
// Exceeds the queue of any home link. The result of an older datagram or record is final.
inline constexpr Duration kMaxResultAge = 3 * kMaxRepairAge;
// Bounds the per-datagram state of an endpoint that reports packet results.
inline constexpr uint64_t kMaxResultCount = 8192;

}  // namespace listcast::link
