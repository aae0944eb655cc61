#include "link/feedback.h"

#include <algorithm>
#include <utility>

namespace listcast::link {
namespace {

// Bounds the effect of a pause, or of a peer that lies, on every timeout derived from the RTT.
constexpr Duration kMaxRtt = 1s;
// With rarer samples, smoothing would keep the delay of one busy moment in the timeouts for
// minutes.
constexpr Duration kMaxRttSampleAge = 1200ms;

uint32_t to_wire_time(TimePoint time) {
  return to_microseconds(time.time_since_epoch());
}

Duration subtract_wire_times(uint32_t later, uint32_t earlier) {
  return std::chrono::microseconds(static_cast<int32_t>(later - earlier));
}

// Advances `counter` to the next value whose low 32 bits are `truncated`.
void advance_counter(uint64_t& counter, uint32_t truncated) {
  counter += static_cast<uint32_t>(truncated - counter);
}

}  // namespace

FeedbackFrame FeedbackCodec::build_frame(TimePoint now, uint8_t flags,
                                         const DirectionCounters& inbound) {
  if (std::exchange(has_new_echo_, false)) flags |= kEchoFlag;
  return {flags,
          to_wire_time(now),
          peer_send_time_,
          receive_time_,
          static_cast<uint32_t>(inbound.expected_count),
          static_cast<uint32_t>(inbound.received_count),
          static_cast<uint32_t>(inbound.received_bytes),
          static_cast<uint32_t>(inbound.lost_count)};
}

FeedbackSample FeedbackCodec::read_frame(TimePoint now, const FeedbackFrame& frame,
                                         SessionStatistics& statistics) {
  receive_time_ = to_wire_time(now);
  if (clock_offset_) {
    peer_time_ += subtract_wire_times(frame.send_time, peer_send_time_);
  } else {
    clock_offset_ = frame.send_time - receive_time_;
  }
  peer_send_time_ = frame.send_time;
  has_new_echo_ = true;

  DirectionCounters& outbound = statistics.outbound;
  advance_counter(outbound.expected_count, frame.expected_count);
  advance_counter(outbound.received_count, frame.received_count);
  advance_counter(outbound.received_bytes, frame.received_bytes);
  advance_counter(outbound.lost_count, frame.lost_count);
  outbound.expected_count = std::min(outbound.expected_count, statistics.sent_datagram_count);
  outbound.received_count = std::min(outbound.received_count, outbound.expected_count);
  outbound.lost_count = std::min(outbound.lost_count, outbound.expected_count);

  FeedbackSample sample{
      .inbound_delay = subtract_wire_times(receive_time_, frame.send_time - *clock_offset_),
      .peer_time = peer_time_,
      .outbound = outbound,
      .is_peer_backlogged = (frame.flags & kBacklogFlag) != 0,
      .may_peer_hold = (frame.flags & kNoHoldFlag) == 0};
  if ((frame.flags & kEchoFlag) != 0) {
    sample.outbound_delay =
        subtract_wire_times(frame.echoed_receive_time - *clock_offset_, frame.echoed_send_time);
    const Duration rtt =
        std::clamp<Duration>(sample.inbound_delay + *sample.outbound_delay, 0ns, kMaxRtt);
    sample.rtt = rtt;
    // Rounded up, so that a frame never seems older than the probe that it carried.
    sample.outbound_send_time =
        now + 1us - subtract_wire_times(receive_time_, frame.echoed_send_time);
    if (now - kMaxRttSampleAge > std::exchange(rtt_sample_time_, now)) {
      statistics.smoothed_rtt = std::min(statistics.smoothed_rtt, rtt);
    }
    statistics.smoothed_rtt += (rtt - statistics.smoothed_rtt) / 8;
  }
  return sample;
}

}  // namespace listcast::link
