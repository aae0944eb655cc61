#include "gateway/input_queue.h"

#include <algorithm>

#include "rtp/rtcp.h"

namespace listcast::gateway {
namespace {

// A stall or a keyframe can need more, which is then freed.
constexpr size_t kMaxRetainedSize = 48 * 1024;
// With the wait for its turn, a packet of a busy thread leaves within 10 ms.
constexpr Duration kMaxHoldDuration = 6ms;
// Between these utilizations, the hold grows from nothing to its maximum.
constexpr double kIdleUtilization = 0.05;
constexpr double kBusyUtilization = 0.12;
// Lets more video fit, and adds less than one audio packet.
constexpr Duration kSheddingHoldDuration = 16ms;

}  // namespace

Duration select_hold_duration(const Load& load, bool is_shedding) {
  if (is_shedding) return kSheddingHoldDuration;
  const double ratio =
      (load.recent_utilization.total - kIdleUtilization) / (kBusyUtilization - kIdleUtilization);
  return from_seconds(std::clamp(ratio, 0.0, 1.0) * to_seconds(kMaxHoldDuration));
}

void InputQueue::add_datagram(TimePoint arrival_time, const IceRoute& route, ByteView datagram) {
  // A receiver's jitter buffer grows by the time that a repair takes.
  if (rtp::starts_with_nack(datagram)) {
    timer_.schedule_round(arrival_time);
  } else if (datagrams_.get_count() == 0) {
    // Whole milliseconds let one wakeup serve several calls.
    timer_.schedule_round(std::chrono::floor<std::chrono::milliseconds>(
        arrival_time + (has_local_receivers_ ? hold_duration_ : 0ns)));
  }
  datagrams_.add_datagram(arrival_time, route, datagram);
}

TimePoint InputQueue::handle_timeout(TimePoint now) {
  handle_datagrams_(now, datagrams_);
  if (datagrams_.get_memory_size() > kMaxRetainedSize) datagrams_ = {};
  datagrams_.clear();
  return kNever;
}

}  // namespace listcast::gateway
