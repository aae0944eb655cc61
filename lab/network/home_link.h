#pragma once

#include <optional>

#include "base/time.h"
#include "emulation/fast_random.h"
#include "emulation/loss_model.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

inline constexpr size_t kIpAndUdpHeaderSize = 28;

// One direction of a home link: MTU, drop-tail queue, rate, random loss, delay, jitter and
// reordering, in this order.
class HomeLink {
 public:
  HomeLink(const HomeLinkClass& link_class, Direction direction, double queue_limit_ms,
           uint64_t seed);

  // Returns when a datagram that enters at `entry_time` leaves, or nothing if it is dropped.
  std::optional<TimePoint> transmit_datagram(TimePoint entry_time, size_t udp_payload_size);
  bool exceeds_mtu(size_t udp_payload_size) const {
    return udp_payload_size + kIpAndUdpHeaderSize > mtu_bytes_;
  }

 private:
  size_t mtu_bytes_;
  double nanoseconds_per_byte_;
  double reorder_probability_;
  Duration queue_limit_;
  Duration delay_;
  Duration jitter_;
  emulation::LossModel loss_;
  emulation::FastRandom random_;
  TimePoint queue_empty_time_;
  TimePoint last_exit_time_;
};

}  // namespace listcast::lab
