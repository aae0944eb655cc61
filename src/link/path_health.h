#pragma once

#include <utility>

#include "link/format.h"
#include "link/types.h"

namespace listcast::link {

// The state of a session's path, which sending, routing and telemetry all read. Liveness supplies
// the timeouts.
class PathHealth {
 public:
  // What this end observes. Any datagram leads back to kReceiving.
  enum class Inbound : uint8_t {
    kReceiving,
    kOverdue,
    // The same on a path with loss, where a burst may be the cause.
    kOverdueWithLoss,
    kSilent,
  };
  // What the peer's echoes prove about both directions. kSilent implies kFailed.
  enum class RoundTrip : uint8_t { kConfirmed, kOverdue, kFailed };

  HealthState get_state() const {
    if (round_trip_ == RoundTrip::kFailed) return HealthState::kDown;
    return round_trip_ == RoundTrip::kConfirmed && inbound_ == Inbound::kReceiving
               ? HealthState::kResponsive
               : HealthState::kSuspect;
  }
  Inbound get_inbound() const { return inbound_; }
  RoundTrip get_round_trip() const { return round_trip_; }
  // The flags that tell the peer of the inbound state.
  uint8_t get_feedback_flags() const {
    if (inbound_ == Inbound::kReceiving) return 0;
    return inbound_ == Inbound::kSilent ? kSilenceFlag : kSuspicionFlag;
  }

  void handle_handshake() { round_trip_ = RoundTrip::kConfirmed; }
  // These two return whether the path has recovered, which the peer has to learn.
  bool handle_datagram() {
    return std::exchange(inbound_, Inbound::kReceiving) != Inbound::kReceiving;
  }
  // `is_echo_new`: it echoes a frame that was sent since the failure. An older one proves nothing.
  bool handle_feedback(uint8_t flags, bool is_echo_new) {
    const bool has_failed = round_trip_ == RoundTrip::kFailed;
    const bool has_echo = (flags & kEchoFlag) != 0;
    if ((flags & kSilenceFlag) != 0 || (has_failed && !(has_echo && is_echo_new))) {
      round_trip_ = RoundTrip::kFailed;
      return false;
    }
    if ((flags & kSuspicionFlag) != 0) {
      round_trip_ = RoundTrip::kOverdue;
    } else if (has_echo) {
      round_trip_ = RoundTrip::kConfirmed;
    }
    return has_failed;
  }

  void handle_overdue_datagram(bool is_lossy) {
    inbound_ = is_lossy ? Inbound::kOverdueWithLoss : Inbound::kOverdue;
  }
  void handle_overdue_echo() { round_trip_ = RoundTrip::kOverdue; }
  void handle_echo_timeout() { round_trip_ = RoundTrip::kFailed; }
  void handle_silence_timeout() {
    inbound_ = Inbound::kSilent;
    round_trip_ = RoundTrip::kFailed;
  }

 private:
  Inbound inbound_ = Inbound::kReceiving;
  RoundTrip round_trip_ = RoundTrip::kFailed;
};

}  // namespace listcast::link
