#pragma once

#include "base/time.h"

namespace listcast::relay {

// A gateway reads its sockets this often.
inline constexpr Duration kGatewayRoundTime = 1ms;

// Returns how long a sender's gateway with `member_count` members of the call may have held a
// packet that states no longer time (journal/gateway-input-hold.md, journal/frame-hold.md).
inline Duration get_gateway_held_time(size_t member_count) {
  return kGatewayRoundTime + (member_count > 1 ? 6ms : 0ms);
}

// Decides how long a core holds packets in order to send them in batches
// (journal/deadline-scheduling.md). Delay is spent only when it saves much CPU: none while the
// thread is lightly used, and the whole budget well before it or its host is saturated.
//
// A core that holds packets reads and sends in rounds, one per tick. A packet leaves in the last
// round that is expected to begin within its budget, which starts at its arrival in the kernel.
class HoldPolicy {
 public:
  void set_max_hold_time(Duration max_hold_time) { max_hold_time_ = max_hold_time; }
  void set_utilization(double thread_utilization, double host_utilization = 0);
  void start_holding();
  // Call it whenever the core sends what is due.
  void begin_round(TimePoint now);

  // Zero if packets are not held.
  Duration get_tick() const;

  // `held_time` is what earlier relays have spent. A copy for a relay link is not held beyond its
  // round, because such a link is busy enough to form batches.
  TimePoint get_downlink_deadline(TimePoint arrival_time, Duration held_time) const {
    return is_holding_ ? arrival_time + max_hold_time_ - held_time - margin_ : arrival_time;
  }
  // The same for a gateway's shared session. Each batch costs the gateway a read and a send per
  // browser, so it is held whatever the relay's own load (journal/gateway-input-hold.md).
  TimePoint get_gateway_deadline(TimePoint arrival_time, Duration held_time) const;

 private:
  Duration get_host_tick() const;

  Duration max_hold_time_{};
  double utilization_ = 0;
  double host_utilization_ = 0;
  bool is_holding_ = false;
  TimePoint round_time_ = kNever;
  // The 99th percentile of the time from a deadline to the next round.
  Duration margin_{};
};

}  // namespace listcast::relay
