#pragma once

#include "rtp/transport_feedback.h"
#include "webrtc/counters.h"

namespace listcast::webrtc {

// Collects the arrival times from which a browser estimates its uplink.
class ArrivalLog {
 public:
  // Feedback on this many packets fits one datagram.
  static constexpr int kMaxPacketCount = 400;

  // Ignores a packet that has been reported as missing.
  void add_packet(TimePoint arrival_time, uint16_t transport_sequence);
  bool is_empty() const { return feedback_.arrival_times.empty(); }
  bool is_half_full() const { return feedback_.arrival_times.size() >= kMaxPacketCount / 2; }
  rtp::TransportFeedback take_feedback();

  const LossCount& get_loss() const { return loss_; }

 private:
  rtp::TransportFeedback feedback_;
  bool has_started_ = false;
  LossCount loss_;
};

}  // namespace listcast::webrtc
