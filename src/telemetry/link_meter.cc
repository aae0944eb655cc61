#include "telemetry/link_meter.h"

#include <utility>

#include "base/datagram_sink.h"
#include "link/loss_counter.h"
#include "link/timing.h"
#include "telemetry/delay_meter.h"

namespace listcast::telemetry {
namespace {

// After a longer gap between samples the node was paused, and its host may have dropped datagrams
// without counting them.
constexpr Duration kMaxSampleGap = 1500ms;
// The link layer counts a record as lost at most this long after its datagram was dropped.
constexpr Duration kMaxResidualLossDelay = 5s;
// Longer than the interval between two checks of a standby.
constexpr Duration kMaxDatagramInterval = 2s;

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

// Includes the gaps that have not settled yet.
uint64_t count_missing(const link::DirectionCounters& counters) {
  return std::max(counters.lost_count,
                  subtract_saturating(counters.expected_count, counters.received_count));
}

Gaps count_gaps(const link::DirectionCounters& previous, const link::DirectionCounters& current) {
  return {subtract_saturating(current.lost_count, previous.lost_count),
          subtract_saturating(subtract_saturating(current.expected_count, current.received_count),
                              current.lost_count)};
}

bool is_mostly_received(const link::DirectionCounters& previous,
                        const link::DirectionCounters& current) {
  return 2 * subtract_saturating(current.received_count, previous.received_count) >
         current.expected_count - previous.expected_count;
}

// The kernel counts a dropped batch (UDP GRO or GSO) once, whatever its length.
uint64_t count_batch_datagrams(uint64_t previous_batch_count, uint64_t batch_count) {
  return kMaxBatchDatagramCount * subtract_saturating(batch_count, previous_batch_count);
}

}  // namespace

LossCount LinkMeter::DirectionMeter::add_range(TimePoint now, GapLog::Range range,
                                               uint64_t sent_count, uint64_t max_lost_count,
                                               const link::DirectionCounters& previous,
                                               const link::DirectionCounters& current) {
  range.datagram_count = subtract_saturating(current.expected_count, previous.expected_count);
  range.residual.sent =
      subtract_saturating(current.expected_record_count, previous.expected_record_count);
  // Without datagram loss on the link, missing records are due to an outage or to a relay.
  if (loss.raw.get_loss_age(now) <= kMaxResidualLossDelay || max_lost_count > 0) {
    range.residual.lost =
        subtract_saturating(current.lost_record_count, previous.lost_record_count);
  }
  loss.raw.add(now, sent_count, 0);
  loss.residual.add(now, range.residual.sent, range.residual.lost);
  gaps.add_range(range);
  return {sent_count,
          gaps.settle_gaps(count_gaps(previous, current).settled_count, max_lost_count, loss)};
}

void LinkMeter::DirectionMeter::skip_range(const GapLog::Range& range,
                                           const link::DirectionCounters& previous,
                                           const link::DirectionCounters& current) {
  gaps.add_range(range);
  gaps.settle_gaps(count_gaps(previous, current).settled_count, 0, loss);
}

// The missing datagrams were sent between the two that surround them.
GapLog::Range LinkMeter::date_inbound_gaps(TimePoint time, const link::SessionStatistics& previous,
                                           const link::SessionStatistics& current, bool was_idle) {
  GapLog::Range range{
      .period = {time - kSampleInterval, time},
      .drop_time = time,
      .gap_count = inbound_.gaps.count_new_gaps(count_gaps(previous.inbound, current.inbound))};
  if (current.inbound.expected_count == previous.inbound.expected_count) return range;
  const TimePoint previous_time = std::exchange(receive_time_, time);
  if (time <= previous_time + kMaxDatagramInterval) {
    range.period.start = std::min(range.period.start, previous_time);
  } else if (is_client_ && current.skipped_record_count == previous.skipped_record_count) {
    // They had none of the media that ends the pause, and may be as old as the pause.
    range.period.start = range.drop_time = previous_time;
    if (was_idle) range.discarded_count = std::exchange(range.gap_count, 0);
  }
  return range;
}

// The peer reports only how many of a range of counters it misses. They are dated by the shortest
// part of the range that has the earliest possible last gap and the latest possible first one.
GapLog::Range LinkMeter::date_outbound_gaps(TimePoint time, const link::SessionStatistics& previous,
                                            const link::SessionStatistics& current) {
  if (current.sent_datagram_count > previous.sent_datagram_count) {
    send_times_.add_sample(time, current.sent_datagram_count);
  }
  const uint64_t begin = previous.outbound.expected_count;
  const uint64_t end = current.outbound.expected_count;
  const uint64_t gap_count =
      outbound_.gaps.count_new_gaps(count_gaps(previous.outbound, current.outbound));
  const TimePoint last_time = send_times_.find_time(begin + gap_count, time);
  const TimePoint first_time = send_times_.find_time(subtract_saturating(end, gap_count), time);
  SendTimeLog earlier_drop_times = send_times_.copy_range(begin, gap_count);
  send_times_.remove_reported_samples(end);
  const uint64_t idle_count = std::min(gap_count, subtract_saturating(idle_sent_count_, begin));
  return {.period = {std::min(first_time, last_time) - kSampleInterval, last_time},
          .drop_time = last_time,
          .gap_count = gap_count - idle_count,
          .discarded_count = idle_count,
          .earlier_drop_times = std::move(earlier_drop_times)};
}

LossCount LinkMeter::get_send_loss(TimePoint now) const {
  return send_failure_loss_.get_sum(now) +
         LossCount{0, interface_send_loss_.count_own_loss(now, outbound_.loss.raw)};
}

void LinkMeter::add_host_drops(TimePoint now, const link::SessionStatistics& previous,
                               const link::SessionStatistics& current,
                               const ReceiveDropCounts& receive_drops) {
  const auto add_send_drops = [&](link::SendDropCounts link::SessionStatistics::*drops,
                                  uint64_t counter, DropAllowance& failures, DropAllowance& queue) {
    failures.add_drops(
        now, subtract_saturating((current.*drops).datagram_count, (previous.*drops).datagram_count),
        counter);
    queue.add_drops(now,
                    count_batch_datagrams((previous.*drops).unidentified_batch_count,
                                          (current.*drops).unidentified_batch_count),
                    counter);
  };
  const uint64_t inbound_counter = current.inbound.expected_count;
  add_send_drops(&link::SessionStatistics::own_send_drops, current.sent_datagram_count,
                 allowances_.send_failure, allowances_.interface_send);
  add_send_drops(&link::SessionStatistics::peer_send_drops, inbound_counter, allowances_.peer,
                 allowances_.peer);
  const ReceiveDropCounts previous_drops = std::exchange(receive_drops_, receive_drops);
  allowances_.socket_overflow.add_drops(
      now,
      count_batch_datagrams(previous_drops.socket_batch_count, receive_drops.socket_batch_count),
      inbound_counter);
  allowances_.interface_receive.add_drops(
      now, receive_drops.interface_datagram_count - previous_drops.interface_datagram_count,
      inbound_counter);
}

LinkIncrement LinkMeter::add_sample(TimePoint now, const LinkSample& sample,
                                    const ReceiveDropCounts& receive_drops,
                                    TimePoint arrival_time) {
  const link::SessionStatistics& statistics = sample.statistics;
  link::SessionStatistics previous = std::exchange(previous_, statistics);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  const bool was_idle = std::exchange(was_idle_, sample.is_idle);
  const bool is_restart = has_restarted(previous, statistics);
  restart_count_ += is_restart;
  if (is_restart || !previous_time) {
    previous = statistics;
    allowances_ = {};
    inbound_.gaps = outbound_.gaps = {};
    send_times_ = {};
    idle_sent_count_ = 0;
  }
  add_host_drops(now, previous, statistics, receive_drops);
  const bool follows_pause = previous_time && !was_idle && now - *previous_time > kMaxSampleGap;
  // The last gaps of the pause open only with later datagrams.
  if (follows_pause) discard_pending_loss();
  const bool is_comparable = previous_time && !is_restart && !sample.is_idle && !follows_pause;
  link::SessionStatistics& current = previous_;
  current.outbound.lost_count = std::min(current.outbound.lost_count, current.sent_datagram_count);
  const link::DirectionCounters& outbound = current.outbound;
  GapLog::Range inbound_range = date_inbound_gaps(arrival_time, previous, current, was_idle);
  GapLog::Range outbound_range = date_outbound_gaps(arrival_time, previous, current);
  if (!is_comparable || discarding_sample_count_ > 0) {
    for (auto [meter, range] :
         {std::pair(&inbound_, &inbound_range), std::pair(&outbound_, &outbound_range)}) {
      meter->gaps.discard_gaps();
      range->discarded_count += std::exchange(range->gap_count, 0);
    }
  }
  if (!is_comparable) {
    receive_time_ = arrival_time;
    inbound_.skip_range(inbound_range, previous.inbound, current.inbound);
    outbound_.skip_range(outbound_range, previous.outbound, outbound);
  }
  // The peer reports an idle session's datagrams long before its next keepalive, apart from the
  // answer to the previous one. The others were lost, and their gap opens at the next datagram.
  if (sample.is_idle) idle_sent_count_ = subtract_saturating(current.sent_datagram_count, 1);

  Gaps inbound_gaps = count_gaps(previous.inbound, statistics.inbound);
  Gaps outbound_gaps = count_gaps(previous.outbound, outbound);
  const uint64_t inbound_counter = statistics.inbound.expected_count;
  // A node reads a backlog's datagrams after it has dropped later ones. A short delay is neglected,
  // or every drop would explain the gaps of one more sample.
  const TimePoint first_arrival_time =
      previous_time.value_or(now) - (now - arrival_time) + kSlowDelay;
  for (DropAllowance* allowance : {&allowances_.socket_overflow, &allowances_.interface_receive}) {
    allowance->skip_earlier_arrivals(inbound_counter, first_arrival_time);
  }
  allowances_.peer.claim_gaps(inbound_gaps, inbound_counter, arrival_time);
  LinkIncrement increment{
      .host_loss = {allowances_.socket_overflow.claim_gaps(inbound_gaps, inbound_counter,
                                                           arrival_time),
                    allowances_.interface_receive.claim_gaps(inbound_gaps, inbound_counter,
                                                             arrival_time),
                    allowances_.send_failure.claim_gaps(outbound_gaps, outbound.expected_count,
                                                        arrival_time),
                    allowances_.interface_send.claim_gaps(outbound_gaps, outbound.expected_count,
                                                          arrival_time)},
      .has_own_send_drops =
          statistics.own_send_drops.datagram_count > previous.own_send_drops.datagram_count ||
          statistics.own_send_drops.unidentified_batch_count >
              previous.own_send_drops.unidentified_batch_count,
      .has_peer_stalled = statistics.peer_stall_report_count > previous.peer_stall_report_count,
      .is_unheard = statistics.peer_silence_report_count > previous.peer_silence_report_count};
  if (sample.is_idle) {
    discarding_sample_count_ = 0;
    return {};
  }
  const uint64_t inbound_count = inbound_counter - previous.inbound.expected_count;
  const uint64_t outbound_count = statistics.sent_datagram_count - previous.sent_datagram_count;
  overflow_loss_.add(now, inbound_count, increment.host_loss.count_inbound());
  send_failure_loss_.add(now, outbound_count, increment.host_loss.send_failure_count);
  interface_send_loss_.add_sample(now,
                                  {std::exchange(previous_outbound_count_, outbound_count),
                                   increment.host_loss.interface_send_count},
                                  statistics.own_send_drops.unidentified_batch_count >
                                      previous.own_send_drops.unidentified_batch_count,
                                  outbound_.loss.raw);
  if (!is_comparable) return increment;

  increment.queue_drop_count =
      subtract_saturating(statistics.dropped_record_count, previous.dropped_record_count);
  increment.outage_drop_count =
      subtract_saturating(statistics.outage_drop_count, previous.outage_drop_count);
  increment.outbound_gap_count =
      subtract_saturating(count_missing(outbound), count_missing(previous.outbound));
  increment.inbound =
      inbound_.add_range(now, inbound_range, inbound_count, inbound_gaps.settled_count,
                         previous.inbound, statistics.inbound);
  increment.unsettled_inbound = {
      inbound_count, subtract_saturating(inbound_count, statistics.inbound.received_count -
                                                            previous.inbound.received_count)};
  increment.has_two_way_traffic = is_mostly_received(previous.inbound, statistics.inbound) &&
                                  is_mostly_received(previous.outbound, outbound);
  increment.outbound =
      outbound_.add_range(now, outbound_range, outbound_count, outbound_gaps.settled_count,
                          previous.outbound, outbound);
  if (inbound_count > 0 && discarding_sample_count_ > 0) --discarding_sample_count_;
  return increment;
}

}  // namespace listcast::telemetry
