#include "gateway/input_queue.h"

#include <algorithm>

#include "rtp/rtcp.h"

namespace listcast::gateway {
namespace {

// A stall or a keyframe can need more, which is then freed.
constexpr size_t kMaxRetainedSize = 48 * 1024;
// For the hold and the wait for a turn, so that 99% of the packets leave within 10 ms.
constexpr Duration kDelayBudget = 9ms;
constexpr Duration kMaxHoldDuration = 6ms;
// A shorter hold would cost more processor time than it gains.
constexpr Duration kMinHoldDuration = 3ms;
// The margin follows the lateness that this share of the turns exceeds, by this step per turn.
constexpr int kLatePercent = 2;
constexpr Duration kMarginStep = 20us;
// Between these utilizations, the hold grows from nothing to its maximum.
constexpr double kIdleUtilization = 0.05;
constexpr double kBusyUtilization = 0.12;
// Half of the burst of a browser's pacer.
constexpr Duration kMaxRoundInterval = 1ms;
// Above it, a packet waits for the others' turns at both of its gateways, and rounds are twice as
// frequent to make up for that.
constexpr double kQueueingUtilization = 0.6;
// Lets more video fit, and adds less than one audio packet.
constexpr Duration kSheddingHoldDuration = 16ms;

}  // namespace

void HoldPolicy::add_turn(Duration lateness) {
  margin_ += (lateness > margin_ ? kMarginStep : 0ns) - kMarginStep * kLatePercent / 100;
  margin_ = std::clamp(margin_, kDelayBudget - kMaxHoldDuration, kDelayBudget - kMinHoldDuration);
}

Duration HoldPolicy::get_duration() const {
  if (is_shedding_) return kSheddingHoldDuration;
  const double ratio = (utilization_ - kIdleUtilization) / (kBusyUtilization - kIdleUtilization);
  return std::min(from_seconds(std::clamp(ratio, 0.0, 1.0) * to_seconds(kMaxHoldDuration)),
                  kDelayBudget - margin_);
}

Duration HoldPolicy::get_round_interval() const {
  if (utilization_ <= kIdleUtilization) return 0ns;
  return utilization_ > kQueueingUtilization ? kMaxRoundInterval / 2 : kMaxRoundInterval;
}

void InputQueue::add_datagram(TimePoint arrival_time, const IceRoute& route, ByteView datagram) {
  if (datagrams_.get_count() == 0) {
    // Whole milliseconds let one wakeup serve several calls.
    deadline_ = std::chrono::floor<std::chrono::milliseconds>(
        arrival_time + (has_local_receivers_ ? policy_.get_duration() : 0ns));
    timer_.schedule_round(deadline_);
  }
  // A receiver's jitter buffer grows by the time that a repair takes.
  if (rtp::starts_with_nack(datagram)) timer_.schedule_round(arrival_time);
  datagrams_.add_datagram(arrival_time, route, datagram);
}

TimePoint InputQueue::handle_timeout(TimePoint now) {
  if (has_local_receivers_) policy_.add_turn(now - deadline_);
  handle_datagrams_(now, datagrams_);
  if (datagrams_.get_memory_size() > kMaxRetainedSize) datagrams_ = {};
  datagrams_.clear();
  return kNever;
}

}  // namespace listcast::gateway
