#pragma once

#include "gateway/gateway_config.h"
#include "gateway/host.h"
#include "gateway/timer_queue.h"
#include "membership/shared_sessions.h"

namespace listcast::gateway {

// The socket and the timer of the directory sessions that the members of one core share. They are
// open also without members, so that the standbys of a failed site need no handshake.
class DirectoryPort {
 public:
  // All references outlive the port. Throws std::system_error.
  DirectoryPort(Host& host, TimerQueue& timers, Random& random);

  void apply_config(TimePoint now, const GatewayConfig& config);
  membership::SharedSessions& get_sessions() { return sessions_; }

 private:
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  TimePoint handle_timeout(TimePoint now);

  const std::unique_ptr<ClusterPort> port_;
  TimerQueue::Timer timer_;
  membership::SharedSessions sessions_;
};

}  // namespace listcast::gateway
