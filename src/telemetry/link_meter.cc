#include "telemetry/link_meter.h"

#include <utility>

namespace listcast::telemetry {
namespace {

// After a longer gap between samples the session was idle or the relay paused, and the time of any
// loss is unknown.
constexpr Duration kMaxSampleGap = 1500ms;

uint64_t subtract_saturating(uint64_t value, uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

// Returns how far `lost_count` exceeds `baseline`, and raises the baseline to it.
uint64_t advance_baseline(uint64_t lost_count, uint64_t& baseline) {
  return subtract_saturating(lost_count, std::exchange(baseline, std::max(baseline, lost_count)));
}

uint64_t count_missing(const link::DirectionCounters& counters) {
  return std::max(counters.lost_count,
                  subtract_saturating(counters.expected_count, counters.received_count));
}

}  // namespace

LinkIncrement LinkMeter::add_sample(TimePoint now, const link::SessionStatistics& statistics,
                                    const LossAllowance& allowance) {
  const link::SessionStatistics previous = std::exchange(previous_, statistics);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  const bool is_comparable =
      previous_time && now - *previous_time <= kMaxSampleGap && statistics.epoch == previous.epoch;
  if (!is_comparable || discarding_sample_count_ > 0) {
    inbound_baseline_ = count_missing(statistics.inbound);
    outbound_baseline_ = count_missing(statistics.outbound);
  }
  if (!is_comparable) return {};

  LinkIncrement increment;
  increment.queue_drop_count =
      subtract_saturating(statistics.dropped_record_count, previous.dropped_record_count);
  increment.inbound.sent =
      subtract_saturating(statistics.inbound.expected_count, previous.inbound.expected_count);
  increment.inbound.lost = subtract_saturating(
      advance_baseline(statistics.inbound.lost_count, inbound_baseline_), allowance.inbound_count);
  increment.outbound.sent =
      subtract_saturating(statistics.sent_datagram_count, previous.sent_datagram_count);
  increment.outbound.lost = subtract_saturating(
      advance_baseline(std::min(statistics.outbound.lost_count, statistics.sent_datagram_count),
                       outbound_baseline_),
      allowance.outbound_count);
  if (increment.inbound.sent > 0 && discarding_sample_count_ > 0) --discarding_sample_count_;

  inbound_.add(now, increment.inbound.sent, increment.inbound.lost);
  outbound_.add(now, increment.outbound.sent, increment.outbound.lost);
  overflow_loss_.add(
      now, increment.inbound.sent,
      std::min(allowance.inbound_count,
               subtract_saturating(statistics.inbound.lost_count, previous.inbound.lost_count)));
  return increment;
}

}  // namespace listcast::telemetry
