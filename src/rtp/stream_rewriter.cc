#include "rtp/stream_rewriter.h"

#include <algorithm>
#include <utility>

namespace listcast::rtp {

Packet StreamRewriter::rewrite_packet(TimePoint now, Packet packet) {
  bool is_newest = true;
  if (output_ssrc_) {
    const bool is_new_source = !is_current_source(now, packet.ssrc, packet.timestamp);
    const auto step = static_cast<int16_t>(packet.sequence + sequence_offset_ - sequence_);
    const bool is_restart = is_new_source && !follow_delay(now, packet, step);
    if (is_new_source) timestamp_offset_ = predict_timestamp(now) - packet.timestamp;
    // After a long mute, the sequence number can wrap to just before the newest one.
    const bool has_wrapped =
        step <= 0 && static_cast<int32_t>(packet.timestamp + timestamp_offset_ - timestamp_) >
                         to_seconds(kMaxTimestampError) * clock_rate_;
    const bool is_excessive = std::abs(step) >= kMaxSequenceStep;
    if (is_restart || closes_sequence_gap_ || has_wrapped || is_excessive) {
      // A player would take an excessive step for a restart, so one missing number shows the loss.
      // A restart that only the timestamp suggests may be a long loss behind a long queue.
      const bool has_loss = !closes_sequence_gap_ && packet.ssrc == input_ssrc_ &&
                            (is_excessive || (is_restart && step > 1));
      sequence_offset_ = sequence_ + 1 + has_loss - packet.sequence;
    } else {
      is_newest = step > 0;
    }
  } else {
    output_ssrc_ = packet.ssrc;
  }
  closes_sequence_gap_ = false;
  input_ssrc_ = std::exchange(packet.ssrc, *output_ssrc_);
  packet.sequence += sequence_offset_;
  packet.timestamp += timestamp_offset_;
  if (is_newest) {
    sequence_ = packet.sequence;
    timestamp_ = packet.timestamp;
    arrival_time_ = now;
  }
  ++packet_count_;
  payload_bytes_ += packet.payload.size();
  return packet;
}

std::optional<SenderReport> StreamRewriter::take_sender_report(TimePoint now) {
  if (!sender_report_ || !is_current_source(now, sender_report_->ssrc, sender_report_->timestamp)) {
    return std::nullopt;
  }
  const SenderReport report = *std::exchange(sender_report_, std::nullopt);
  return SenderReport{*output_ssrc_, report.ntp_time, report.timestamp + timestamp_offset_,
                      packet_count_, payload_bytes_};
}

bool StreamRewriter::follow_delay(TimePoint now, const Packet& packet, int sequence_step) {
  const int64_t delay_change =
      static_cast<int32_t>(predict_timestamp(now) - packet.timestamp - timestamp_offset_);
  const bool is_continuation =
      packet.ssrc == input_ssrc_ && sequence_step > 0 &&
      (delay_change > 0 ? sequence_step == 1
                        : delay_ + delay_change > -to_seconds(kMaxTimestampError) * clock_rate_);
  delay_ = is_continuation ? std::max<int64_t>(delay_ + delay_change, 0) : 0;
  return is_continuation;
}

uint32_t StreamRewriter::predict_timestamp(TimePoint now) const {
  // A new source starts at least one usual audio packet later, so that no samples overlap.
  const Duration elapsed = std::max<Duration>(now - arrival_time_, 20ms);
  return timestamp_ + static_cast<uint64_t>(to_seconds(elapsed) * clock_rate_);
}

bool StreamRewriter::is_current_source(TimePoint now, uint32_t ssrc, uint32_t timestamp) const {
  const int64_t error =
      static_cast<int32_t>(timestamp + timestamp_offset_ - predict_timestamp(now));
  return ssrc == input_ssrc_ && std::abs(error) <= to_seconds(kMaxTimestampError) * clock_rate_;
}

}  // namespace listcast::rtp
