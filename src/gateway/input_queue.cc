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
constexpr double kBusyUtilization = 0.1;
// Half of the burst of a browser's pacer.
constexpr Duration kShortRoundInterval = 1ms;
// Up to this utilization, wakeups are a large part of a thread's time, and a packet hardly waits
// for other calls' turns (journal/gateway-long-rounds.md).
constexpr double kMaxLongRoundUtilization = 0.4;
constexpr Duration kLongRoundInterval = 2ms;
// Spans the steps of a join, and the NACKs of a link with 0.5% loss.
constexpr Duration kShortRoundTimeout = 250ms;
// Above it, a packet waits for the others' turns at both of its gateways, and rounds are twice as
// frequent to make up for that.
constexpr double kQueueingUtilization = 0.6;
// Lets more video fit, and adds less than one audio packet.
constexpr Duration kSheddingHoldDuration = 16ms;
// With the wait for a round, it leaves a busy relay the time for one of its own.
constexpr Duration kFrameHoldDuration = 3ms;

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

Duration HoldPolicy::get_transit_duration(TimePoint now) const {
  return get_duration() - std::max(get_round_interval(now) - kShortRoundInterval, 0ns);
}

Duration HoldPolicy::get_frame_duration(TimePoint now) const {
  return std::min(get_duration(),
                  kFrameHoldDuration + std::max(get_round_interval(now), kShortRoundInterval));
}

TimePoint HoldPolicy::get_deadline(TimePoint arrival_time, Duration duration) const {
  const TimePoint end_time = arrival_time + duration;
  return end_time - end_time.time_since_epoch() %
                        std::max(get_round_interval(arrival_time), kShortRoundInterval);
}

void HoldPolicy::request_short_rounds(TimePoint now) {
  short_round_end_time_ = std::max(short_round_end_time_, now + kShortRoundTimeout);
}

Duration HoldPolicy::get_round_interval(TimePoint now) const {
  if (utilization_ <= kIdleUtilization) return 0ns;
  if (utilization_ > kQueueingUtilization) return kShortRoundInterval / 2;
  const bool is_long = utilization_ <= kMaxLongRoundUtilization && now >= short_round_end_time_ &&
                       get_duration() >= kLongRoundInterval;
  return is_long ? kLongRoundInterval : kShortRoundInterval;
}

void InputQueue::add_datagram(TimePoint arrival_time, const IceRoute& route, ByteView datagram) {
  if (datagrams_.get_count() == 0) {
    first_arrival_time_ = arrival_time;
    deadline_ = policy_.get_deadline(arrival_time, get_hold_duration(arrival_time));
    timer_.schedule_round(deadline_);
  }
  // A receiver's jitter buffer grows by the time that a repair takes.
  if (rtp::starts_with_nack(datagram) ||
      (!has_local_receivers_ &&
       frame_predictor_.predict_next_arrival(arrival_time, datagram) >= deadline_)) {
    timer_.schedule_round(arrival_time);
  }
  datagrams_.add_datagram(arrival_time, route, datagram);
}

Duration InputQueue::get_hold_duration(TimePoint now) const {
  if (!has_local_receivers_) return policy_.get_frame_duration(now);
  return has_remote_receivers_ ? policy_.get_transit_duration(now) : policy_.get_duration();
}

// The relays count one short round for the receiver's gateway, which probably has a similar load.
Duration InputQueue::get_held_time(TimePoint now) const {
  if (has_local_receivers_ || datagrams_.get_count() == 0) return 0ns;
  return now - first_arrival_time_ +
         std::max(policy_.get_round_interval(now) - kShortRoundInterval, 0ns);
}

TimePoint InputQueue::handle_timeout(TimePoint now) {
  if (has_local_receivers_) policy_.add_turn(now - deadline_);
  handle_datagrams_(now, datagrams_);
  if (datagrams_.get_memory_size() > kMaxRetainedSize) datagrams_ = {};
  datagrams_.clear();
  return kNever;
}

}  // namespace listcast::gateway
