#include "telemetry/link_meter.h"

#include <utility>

namespace listcast::telemetry {
namespace {

// After a longer gap between samples the session was idle or the relay paused, and the time of any
// loss is unknown.
constexpr Duration kMaxSampleGap = 1500ms;
// The link layer counts a record as lost at most this long after it counted the datagram.
constexpr Duration kMaxResidualLossDelay = 4s;
// A gap settles within 1 s of traffic, and the peer's report of it takes up to a round trip more.
constexpr int kSettlingSampleCount = 5;

uint64_t subtract_saturating(uint64_t value, uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

// A session that replaces another one may have the same epoch, but its counters start at 0.
bool has_restarted(const link::SessionStatistics& previous,
                   const link::SessionStatistics& current) {
  const auto has_decreased = [&](link::DirectionCounters link::SessionStatistics::*direction) {
    return (current.*direction).expected_count < (previous.*direction).expected_count ||
           (current.*direction).lost_count < (previous.*direction).lost_count;
  };
  return current.epoch != previous.epoch ||
         current.sent_datagram_count < previous.sent_datagram_count ||
         has_decreased(&link::SessionStatistics::inbound) ||
         has_decreased(&link::SessionStatistics::outbound);
}

}  // namespace

void LinkMeter::DirectionMeter::discard_gaps(const link::DirectionCounters& counters) {
  baseline = std::max(counters.lost_count,
                      subtract_saturating(counters.expected_count, counters.received_count));
  settling_sample_count = kSettlingSampleCount;
}

LossCount LinkMeter::DirectionMeter::add_counters(TimePoint now, uint64_t sent_count,
                                                  uint64_t allowance,
                                                  const link::DirectionCounters& previous,
                                                  const link::DirectionCounters& current) {
  const uint64_t lost_count =
      subtract_saturating(subtract_saturating(current.lost_count, baseline), allowance);
  if (current.expected_count > previous.expected_count && settling_sample_count > 0) {
    --settling_sample_count;
  }
  // A discarded gap that has not settled by now was filled, or its session has closed.
  baseline = std::max(settling_sample_count > 0 ? baseline : 0, current.lost_count);
  loss.raw.add(now, sent_count, lost_count);

  LossCount residual{
      subtract_saturating(current.expected_record_count, previous.expected_record_count)};
  // Without datagram loss on the link, missing records are due to an outage or to a relay.
  if (loss.raw.get_loss_age(now) <= kMaxResidualLossDelay) {
    residual.lost = subtract_saturating(current.lost_record_count, previous.lost_record_count);
  }
  loss.residual.add(now, residual.sent, residual.lost);
  // Loss settles about one sample late, so it belongs to the previous sample's datagrams.
  loss.periods.add_sample(now - kSampleInterval,
                          {std::exchange(previous_sent_count, sent_count), lost_count}, residual);
  return {sent_count, lost_count};
}

LinkIncrement LinkMeter::add_sample(TimePoint now, const link::SessionStatistics& statistics,
                                    const LossAllowance& allowance) {
  const link::SessionStatistics previous = std::exchange(previous_, statistics);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  const bool is_restart = has_restarted(previous, statistics);
  restart_count_ += is_restart;
  const bool is_comparable = previous_time && now - *previous_time <= kMaxSampleGap && !is_restart;
  if (!is_comparable || discarding_sample_count_ > 0) {
    inbound_.discard_gaps(statistics.inbound);
    outbound_.discard_gaps(statistics.outbound);
  }
  if (!is_comparable) return {};

  LinkIncrement increment;
  increment.queue_drop_count =
      subtract_saturating(statistics.dropped_record_count, previous.dropped_record_count);
  increment.inbound = inbound_.add_counters(
      now, subtract_saturating(statistics.inbound.expected_count, previous.inbound.expected_count),
      allowance.inbound_count, previous.inbound, statistics.inbound);
  increment.unsettled_inbound = {
      increment.inbound.sent,
      subtract_saturating(increment.inbound.sent,
                          statistics.inbound.received_count - previous.inbound.received_count)};
  link::DirectionCounters outbound = statistics.outbound;
  outbound.lost_count = std::min(outbound.lost_count, statistics.sent_datagram_count);
  increment.outbound = outbound_.add_counters(
      now, subtract_saturating(statistics.sent_datagram_count, previous.sent_datagram_count),
      allowance.outbound_count, previous.outbound, outbound);
  if (increment.inbound.sent > 0 && discarding_sample_count_ > 0) --discarding_sample_count_;

  increment.allowed_loss = {
      std::min(allowance.inbound_count,
               subtract_saturating(statistics.inbound.lost_count, previous.inbound.lost_count)),
      std::min(allowance.outbound_count,
               subtract_saturating(outbound.lost_count, previous.outbound.lost_count))};
  overflow_loss_.add(now, increment.inbound.sent, increment.allowed_loss.inbound_count);
  send_loss_.add(now, increment.outbound.sent, increment.allowed_loss.outbound_count);
  return increment;
}

}  // namespace listcast::telemetry
