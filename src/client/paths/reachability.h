#pragma once
// Tells the failure of a relay from congestion, from a stall of the client's own link, and from the
// client's own backlog. All of those silence every path, so a relay has failed only if it stays
// silent while another path answers.
#include <algorithm>

#include "client/common/timing_profile.h"
#include "link/types.h"

namespace listcast::client {

enum class Reachability : uint8_t {
  kDetached,
  kConnecting,
  kResponsive,
  // The answer to a liveness probe is not overdue yet.
  kProbing,
  // A few datagrams are overdue. The cause may be the client's own link.
  kSuspect,
  // The same, for as long as the link layer's silence timeout.
  kSilent,
  // A few datagrams are overdue although another path answers.
  kStalled,
  kDown,
};

// A probe, a handshake or overdue datagrams that a relay has not answered yet.
struct PendingAnswer {
  explicit PendingAnswer(TimePoint now)
      : start_time(now), timeout_time(now + kTiming.convergence_time) {}

  // Another path has answered a datagram of `send_time`. `extra_round_trip` is how much longer the
  // round trip of the silent path is.
  void handle_other_answer(TimePoint now, TimePoint send_time, Duration extra_round_trip) {
    if (send_time >= start_time) {
      // After a stall of the client's own link, the answers arrive within moments of each other.
      // Leaving a much more distant relay by mistake costs less than waiting for it.
      const Duration wait = std::clamp(extra_round_trip, 0ns, 2 * kTiming.answer_margin);
      failure_time = std::min(failure_time, now + wait + kTiming.answer_margin / 5);
    } else if (failure_time == kNever) {
      // The request may still wait in the queue that delayed this answer.
      timeout_time = now + kTiming.convergence_time;
    }
  }

  TimePoint start_time;
  // From then on, the silence is known to be the relay's.
  TimePoint failure_time = kNever;
  // From then on, the client looks for other relays whatever the cause.
  TimePoint timeout_time;
};

inline Reachability classify_path(TimePoint now, const PendingAnswer& pending,
                                  link::HealthState health, bool was_established) {
  using enum Reachability;
  if (now >= pending.timeout_time) return kDown;
  if (!was_established) return kConnecting;
  if (health == link::HealthState::kResponsive) return kProbing;
  const bool is_silent = health == link::HealthState::kDown;
  if (now < pending.failure_time) return is_silent ? kSilent : kSuspect;
  return is_silent ? kDown : kStalled;
}

}  // namespace listcast::client
