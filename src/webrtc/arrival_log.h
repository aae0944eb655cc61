#pragma once

#include "rtp/transport_feedback.h"
#include "webrtc/loss_counter.h"

namespace listcast::webrtc {

// Collects the arrival times from which a browser estimates its uplink.
class ArrivalLog {
 public:
  // Feedback on this many packets fits one datagram.
  static constexpr int kMaxPacketCount = 400;

  // A packet that has been reported as missing is not reported again.
  void add_packet(TimePoint arrival_time, uint16_t transport_sequence);
  bool is_empty() const { return feedback_.arrival_times.empty(); }
  bool is_half_full() const { return feedback_.arrival_times.size() >= kMaxPacketCount / 2; }
  rtp::TransportFeedback take_feedback();

  const LossCount& get_loss() const { return loss_.get_count(); }

 private:
  rtp::TransportFeedback feedback_;
  bool has_started_ = false;
  TimePoint last_arrival_time_;
  LossCounter loss_;
};

}  // namespace listcast::webrtc
