#pragma once

#include "base/time.h"
#include "rtp/packet.h"
#include "rtp/rtcp.h"

namespace listcast::rtp {

// Gives consecutive sources one SSRC, one sequence number space and one timeline. The first source
// keeps its own numbers, and a missing sequence number stays missing, so that a decoder sees loss.
class StreamRewriter {
 public:
  explicit StreamRewriter(uint32_t clock_rate) : clock_rate_(clock_rate) {}

  Packet rewrite_packet(TimePoint now, Packet packet);
  // The next packet follows the last one directly, whatever its own sequence number.
  void close_sequence_gap() { closes_sequence_gap_ = true; }
  // Accounts for an inserted packet with a `count` of 1, and for a removed one with -1.
  void shift_sequence(int count) { sequence_offset_ += count; }
  // The next packet starts a new source, even if it has the same SSRC.
  void end_source() { input_ssrc_.reset(); }

  // A report can precede the first packet of its source, so it waits here for take_sender_report.
  void add_sender_report(const SenderReport& report) { sender_report_ = report; }
  // Returns the added report once, rewritten, if it is that of the current source.
  std::optional<SenderReport> take_sender_report(TimePoint now);

  // Both are absent before the first packet.
  std::optional<uint32_t> get_input_ssrc() const { return input_ssrc_; }
  std::optional<uint32_t> get_output_ssrc() const { return output_ssrc_; }

 private:
  // Returns whether the unexpected timestamp of `packet` comes from a stall on the way, or from the
  // end of one, which may have lost packets. Otherwise the encoder has restarted.
  bool follow_delay(TimePoint now, const Packet& packet, int sequence_step);
  uint32_t predict_timestamp(TimePoint now) const;
  bool is_current_source(TimePoint now, uint32_t ssrc, uint32_t timestamp) const;

  uint32_t clock_rate_;
  std::optional<uint32_t> input_ssrc_;
  std::optional<uint32_t> output_ssrc_;
  uint16_t sequence_offset_ = 0;
  uint32_t timestamp_offset_ = 0;
  bool closes_sequence_gap_ = false;
  // In clock ticks: how much stalls have delayed the source.
  int64_t delay_ = 0;
  // Of the newest rewritten packet.
  uint16_t sequence_ = 0;
  uint32_t timestamp_ = 0;
  TimePoint arrival_time_;
  uint32_t packet_count_ = 0;
  uint32_t payload_bytes_ = 0;
  std::optional<SenderReport> sender_report_;
};

}  // namespace listcast::rtp
