#pragma once

#include "base/working_set.h"
#include "rtp/transport_feedback.h"
#include "webrtc/loss_counter.h"

namespace listcast::webrtc {

// Collects the arrival times from which a browser estimates its uplink.
class ArrivalLog {
 public:
  // Feedback on this many packets fits one datagram.
  static constexpr int kMaxPacketCount = 400;

  // If the packet has been reported as missing, the next feedback starts with it, as a browser's
  // does.
  void add_packet(TimePoint arrival_time, uint16_t transport_sequence);
  // The sender has proved a new address at `arrival_time`, and its earlier packets from there were
  // discarded. The next packet starts the log again, so those before it are not reported. That
  // packet can be a reordered or delayed one, so gaps count only after the reorder allowance.
  void restart_log(TimePoint arrival_time) {
    has_started_ = false;
    counting_start_time_ = arrival_time + LossCounter::kReorderAllowance;
  }
  bool is_empty() const { return report_index_ == times_.size(); }
  bool is_half_full() const { return times_.size() - counted_index_ >= kMaxPacketCount / 2; }
  // After a late packet, the log may need several calls to become empty.
  rtp::TransportFeedback take_feedback();

  void add_to_working_set(WorkingSet& set) const {
    set.add_memory(times_.data(), std::min<size_t>(times_.capacity(), 16) * sizeof(Duration));
  }
  const LossCount& get_loss() const { return loss_.get_count(); }

 private:
  // The reorder allowance at 2,000 packets per second.
  static constexpr int kMaxReorderCount = 1000;
  static constexpr Duration kMissing = Duration::min();

  // Of consecutive packets from `base_sequence_`, including the most recently reported ones.
  std::vector<Duration> times_;
  uint16_t base_sequence_ = 0;
  // The next feedback starts at the first, and `loss_` has the results before the second.
  size_t report_index_ = 0;
  size_t counted_index_ = 0;
  uint8_t feedback_count_ = 0;
  bool has_started_ = false;
  TimePoint last_arrival_time_;
  // A gap counts if the packet before it has arrived since the first. The second is that packet's.
  TimePoint counting_start_time_ = TimePoint::min();
  TimePoint counted_arrival_time_;
  LossCounter loss_;
};

}  // namespace listcast::webrtc
