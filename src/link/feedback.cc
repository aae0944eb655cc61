#include "link/feedback.h"

#include <utility>

#include "link/timing.h"

namespace listcast::link {
namespace {

// The number of datagrams that a loss ratio averages.
constexpr float kLossWindow = 256;

// Sets the wrapping `count` to `value`, and returns the increase.
float advance_count(uint32_t& count, uint32_t value) {
  return static_cast<float>(value - std::exchange(count, value));
}

}  // namespace

void write_feedback_frame(const FeedbackFrame& frame, ByteWriter& writer) {
  const DirectionCounters& inbound = frame.inbound;
  writer.write(frame.flags);
  writer.write(frame.echoed_send_time);
  writer.write(frame.echoed_arrival_time);
  for (const uint64_t value :
       {frame.first_unresolved, inbound.expected_count,
        inbound.expected_count - inbound.received_count, inbound.received_bytes, inbound.lost_count,
        inbound.expected_record_count, inbound.lost_record_count}) {
    writer.write_varint(value);
  }
  if (frame.send_drops == SendDropCounts{}) return;
  writer.write_varint(frame.send_drops.datagram_count);
  writer.write_varint(frame.send_drops.unidentified_batch_count);
}

std::optional<FeedbackFrame> parse_feedback_frame(ByteView body) {
  ByteReader reader(body);
  FeedbackFrame frame{reader.read<uint8_t>(), reader.read<uint32_t>(), reader.read<uint32_t>(),
                      reader.read_varint()};
  DirectionCounters& inbound = frame.inbound;
  uint64_t missing_count = 0;
  for (uint64_t* value :
       {&inbound.expected_count, &missing_count, &inbound.received_bytes, &inbound.lost_count,
        &inbound.expected_record_count, &inbound.lost_record_count}) {
    *value = reader.read_varint();
  }
  if (reader.get_remaining_size() > 0)
    frame.send_drops = {reader.read_varint(), reader.read_varint()};
  if (!reader.is_valid() || std::max(missing_count, inbound.lost_count) > inbound.expected_count ||
      inbound.lost_record_count > inbound.expected_record_count) {
    return std::nullopt;
  }
  inbound.received_count = inbound.expected_count - missing_count;
  return frame;
}

void PathEstimator::LossAverage::add_counters(const DirectionCounters& counters) {
  const float expected_count = advance_count(expected_count_, counters.expected_count);
  const float missing_count =
      expected_count - advance_count(received_count_, counters.received_count);
  if (expected_count > 0 && std::exchange(excludes_loss_, false)) return;
  ratio_ = (ratio_ * kLossWindow + missing_count) / (kLossWindow + expected_count);
}

TimePoint PathEstimator::expand_peer_time(TimePoint arrival_time, uint32_t wire_time) {
  const uint32_t local_time = to_wire_time(arrival_time);
  if (!clock_offset_) clock_offset_ = wire_time - local_time;
  return arrival_time + subtract_wire_times(wire_time - *clock_offset_, local_time);
}

FeedbackFrame PathEstimator::build_frame(uint8_t flags, uint64_t first_unresolved,
                                         const SessionStatistics& statistics) {
  if (std::exchange(has_new_echo_, false)) flags |= kEchoFlag;
  inbound_loss_.add_counters(statistics.inbound);
  return {flags,
          peer_send_time_,
          arrival_time_,
          first_unresolved,
          statistics.inbound,
          statistics.own_send_drops};
}

FeedbackSample PathEstimator::read_frame(TimePoint arrival_time, TimePoint peer_time,
                                         const FeedbackFrame& frame,
                                         SessionStatistics& statistics) {
  // The counters never decrease, whatever the peer reports.
  DirectionCounters& outbound = statistics.outbound;
  for (const auto counter :
       {&DirectionCounters::expected_count, &DirectionCounters::received_count,
        &DirectionCounters::received_bytes, &DirectionCounters::lost_count,
        &DirectionCounters::expected_record_count, &DirectionCounters::lost_record_count}) {
    outbound.*counter = std::max(outbound.*counter, frame.inbound.*counter);
  }
  outbound_loss_.add_counters(outbound);
  statistics.peer_send_drops = frame.send_drops;
  statistics.peer_stall_report_count += (frame.flags & kStallFlag) != 0 ? 1 : 0;
  statistics.peer_silence_report_count += (frame.flags & kSilenceFlag) != 0 ? 1 : 0;

  FeedbackSample sample{.is_peer_backlogged = (frame.flags & kBacklogFlag) != 0};
  if ((frame.flags & kEchoFlag) != 0) {
    sample.outbound_delay = subtract_wire_times(
        frame.echoed_arrival_time - clock_offset_.value_or(0), frame.echoed_send_time);
    sample.rtt =
        std::clamp<Duration>(arrival_time - peer_time + sample.outbound_delay, 0ns, kMaxRtt);
    // Rounded up, so that a frame never seems older than the probe that it carried.
    sample.outbound_send_time =
        arrival_time + 1us -
        subtract_wire_times(to_wire_time(arrival_time), frame.echoed_send_time);
    add_rtt_sample(arrival_time, *sample.rtt, arrival_time - peer_time, statistics);
    sample.queue_delay = *sample.rtt - get_min_rtt();
    sample.loss_ratio = measure_loss(statistics);
    overload_.add_sample(arrival_time, sample);
  }
  has_queue_ = std::max(sample.rtt.value_or(0ns), statistics.smoothed_rtt) - kMaxFeedbackInterval >
               get_min_rtt();
  if (has_queue_) random_loss_.exclude_next_loss();
  random_loss_.add_counters(outbound);
  return sample;
}

float PathEstimator::measure_loss(const SessionStatistics& statistics) {
  const float expected_count = advance_count(
      expected_count_, statistics.inbound.expected_count + statistics.outbound.expected_count);
  const float received_count = advance_count(
      received_count_, statistics.inbound.received_count + statistics.outbound.received_count);
  return expected_count > received_count ? 1 - received_count / expected_count : 0;
}

void PathEstimator::add_rtt_sample(TimePoint now, Duration rtt, Duration inbound_delay,
                                   SessionStatistics& statistics) {
  statistics.latest_rtt = rtt;
  Duration& smoothed_rtt = statistics.smoothed_rtt;
  // With rare samples, smoothing would keep the delay of one busy moment for minutes.
  if (now - kMaxRtt - kRetryInterval > std::exchange(statistics.latest_rtt_time, now)) {
    smoothed_rtt = std::min(smoothed_rtt, rtt);
  }
  // RFC 6298
  rtt_variation_ += (std::chrono::abs(rtt - smoothed_rtt) - rtt_variation_) / 4;
  smoothed_rtt += (rtt - smoothed_rtt) / 8;
  // The queue of a long overload would become a part of the minimum.
  if (now >= min_rtt_window_end_ && !overload_.is_overloaded(now)) {
    min_rtts_ = {rtt, min_rtts_[0]};
    min_inbound_delays_ = {inbound_delay, min_inbound_delays_[0]};
    min_rtt_window_end_ = now + 2 * kMeasurementWindow;
  }
  min_rtts_[0] = std::min(min_rtts_[0], rtt);
  min_inbound_delays_[0] = std::min(min_inbound_delays_[0], inbound_delay);
  statistics.outbound_queue_delay = rtt - get_min_rtt() - get_inbound_queue_delay(inbound_delay);
}

}  // namespace listcast::link
