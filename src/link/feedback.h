#pragma once

#include <algorithm>

#include "link/format.h"
#include "link/overload_detector.h"

namespace listcast::link {

// The fields of a feedback frame (docs/protocol.md).
struct FeedbackFrame {
  uint8_t flags = 0;
  // Wire times: when the newest datagram that the sender has received was sent, and arrived.
  uint32_t echoed_send_time = 0;
  uint32_t echoed_arrival_time = 0;
  // The sender needs no result for its datagrams below this counter.
  uint64_t first_unresolved = 0;
  DirectionCounters inbound;
  SendDropCounts send_drops;
};

void write_feedback_frame(const FeedbackFrame& frame, ByteWriter& writer);
std::optional<FeedbackFrame> parse_feedback_frame(ByteView body);

// Measures a path's delays and loss from timestamps and feedback frames, for one epoch.
class PathEstimator {
 public:
  // Returns a datagram's send time on the peer's clock, which is shifted so that the epoch's first
  // datagram has no delay.
  TimePoint expand_peer_time(TimePoint arrival_time, uint32_t wire_time);
  // The datagram with the highest counter so far has arrived.
  void handle_newest_datagram(TimePoint arrival_time, uint32_t wire_time) {
    peer_send_time_ = wire_time;
    arrival_time_ = to_wire_time(arrival_time);
    has_new_echo_ = true;
  }

  // `flags` are the liveness flags.
  FeedbackFrame build_frame(uint8_t flags, uint64_t first_unresolved,
                            const SessionStatistics& statistics);
  // Updates `outbound`, the RTTs and the peer's reports in `statistics`. The caller passes
  // only the frames of datagrams that no later feedback has overtaken.
  FeedbackSample read_frame(TimePoint arrival_time, TimePoint peer_time, const FeedbackFrame& frame,
                            SessionStatistics& statistics);

  // Returns how far `inbound_delay`, by the clock of expand_peer_time, is above its minimum.
  Duration get_inbound_queue_delay(Duration inbound_delay) const {
    return inbound_delay -
           std::min({inbound_delay, min_inbound_delays_[0], min_inbound_delays_[1]});
  }
  Duration get_min_rtt() const { return std::min(min_rtts_[0], min_rtts_[1]); }
  Duration get_rtt_variation() const { return rtt_variation_; }
  // Whether the round trip exceeds its minimum by more than a feedback interval.
  bool has_queue() const { return has_queue_; }
  // See OverloadDetector.
  bool is_overloaded(TimePoint now) const { return overload_.is_overloaded(now); }
  double get_inbound_loss_ratio() const { return inbound_loss_.get_ratio(); }
  double get_outbound_loss_ratio() const { return outbound_loss_.get_ratio(); }
  // The same without the loss behind a queue.
  double get_random_loss_ratio() const { return random_loss_.get_ratio(); }
  // Whether one of the last thousand datagrams or so was lost.
  bool is_inbound_lossy() const { return inbound_loss_.is_lossy(); }
  // Such a path is full, or no longer carries full datagrams.
  bool is_outbound_loss_severe() const { return outbound_loss_.get_ratio() > 0.2; }
  // Keeps the datagrams that are missing now out of the loss ratios, because the path is down.
  void exclude_outage() {
    inbound_loss_.exclude_next_loss();
    outbound_loss_.exclude_next_loss();
    random_loss_.exclude_next_loss();
  }

 private:
  class LossAverage {
   public:
    void add_counters(const DirectionCounters& counters);
    void exclude_next_loss() { excludes_loss_ = true; }
    double get_ratio() const { return std::clamp(ratio_, 0.0F, 1.0F); }
    bool is_lossy() const { return ratio_ > 1e-4F; }

   private:
    uint32_t expected_count_ = 0;
    uint32_t received_count_ = 0;
    float ratio_ = 0;
    bool excludes_loss_ = false;
  };

  float measure_loss(const SessionStatistics& statistics);
  void add_rtt_sample(TimePoint now, Duration rtt, Duration inbound_delay,
                      SessionStatistics& statistics);

  // The peer's wire time minus ours when its first datagram arrived.
  std::optional<uint32_t> clock_offset_;
  uint32_t peer_send_time_ = 0;
  uint32_t arrival_time_ = 0;
  bool has_new_echo_ = false;
  bool has_queue_ = false;
  LossAverage inbound_loss_;
  LossAverage outbound_loss_;
  LossAverage random_loss_;
  // Of both directions, at the latest measure_loss.
  uint32_t expected_count_ = 0;
  uint32_t received_count_ = 0;
  OverloadDetector overload_;
  Duration rtt_variation_{};
  // Of the current and the previous window.
  std::array<Duration, 2> min_rtts_{Duration::max(), Duration::max()};
  std::array<Duration, 2> min_inbound_delays_{Duration::max(), Duration::max()};
  TimePoint min_rtt_window_end_ = TimePoint::min();
};

}  // namespace listcast::link
