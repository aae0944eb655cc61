#pragma once

#include <span>

#include "client/paths/relay_path.h"

namespace listcast::client {

// Sends the keepalives of a client in a call without tracks. They reveal a NAT rebinding, which an
// answer from any relay rules out, so each relay's periodic check takes the turn of one keepalive.
class KeepaliveScheduler {
 public:
  // Sends what is due, so that this client's address is confirmed or sent to `primary` at least
  // every `interval`. `primary` is one of `paths`, and has a session.
  void update_schedule(TimePoint now, const RelayPath& primary, std::span<const RelayPath> paths,
                       Duration interval);
  void stop_schedule() { next_deadline_ = kNever; }
  bool is_running() const { return next_deadline_ != kNever; }
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  // The latest keepalive, or datagram from a relay that sees the primary's address of this client.
  TimePoint confirmation_time_;
  // When a standby was last checked in place of a keepalive.
  TimePoint standby_check_time_;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
