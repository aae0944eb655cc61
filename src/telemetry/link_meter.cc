#include "telemetry/link_meter.h"

#include <utility>

namespace listcast::telemetry {
namespace {

// After a longer gap between samples the session was idle or the relay paused, and the time of any
// loss is unknown.
constexpr Duration kMaxSampleGap = 1500ms;
// The link layer declares a datagram lost at most this long after the next one arrives, the peer's
// report included.
constexpr Duration kLossSettlingTime = 2s;

uint64_t subtract_saturating(uint64_t value, uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

}  // namespace

void LinkMeter::discard_pending_loss(TimePoint now) {
  discard_end_time_ = now + kLossSettlingTime;
}

LinkIncrement LinkMeter::add_sample(TimePoint now, const link::SessionStatistics& statistics,
                                    const LossAllowance& allowance) {
  const link::SessionStatistics previous = std::exchange(previous_, statistics);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  if (!previous_time || now - *previous_time > kMaxSampleGap) {
    discard_pending_loss(now);
    return {};
  }
  if (statistics.epoch != previous.epoch) return {};

  LinkIncrement increment{
      .inbound = {subtract_saturating(statistics.inbound.expected_count,
                                      previous.inbound.expected_count),
                  subtract_saturating(statistics.inbound.lost_count, previous.inbound.lost_count)},
      .outbound = {subtract_saturating(statistics.sent_datagram_count,
                                       previous.sent_datagram_count),
                   subtract_saturating(
                       std::min(statistics.outbound.lost_count, statistics.sent_datagram_count),
                       previous.outbound.lost_count)},
      .queue_drop_count =
          subtract_saturating(statistics.dropped_record_count, previous.dropped_record_count)};

  const uint64_t excused_count = std::min(increment.inbound.lost, allowance.inbound_count);
  increment.inbound.lost -= excused_count;
  increment.outbound.lost = subtract_saturating(increment.outbound.lost, allowance.outbound_count);
  if (now < discard_end_time_) increment.inbound.lost = increment.outbound.lost = 0;

  inbound_.add(now, increment.inbound.sent, increment.inbound.lost);
  outbound_.add(now, increment.outbound.sent, increment.outbound.lost);
  excused_.add(now, increment.inbound.sent, excused_count);
  return increment;
}

}  // namespace listcast::telemetry
