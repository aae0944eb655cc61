#pragma once

#include "link/session.h"

namespace listcast::client {

// Turns the one-way delays of one direction, which include an unknown clock offset and the
// propagation delay, into queueing delays.
class QueueDelayFilter {
 public:
  // `may_be_queued`: the sample is known to be a poor one for the base delay.
  void add_sample(TimePoint now, Duration one_way_delay, bool may_be_queued = false) {
    if (now >= window_end_) {
      previous_minimum_ = std::exchange(minimum_, one_way_delay);
      window_end_ = now + kWindow;
    }
    minimum_ = std::min(minimum_, one_way_delay);
    queue_delay_ = one_way_delay - std::min(minimum_, previous_minimum_);
    if (queue_delay_ <= kMaxBaseSampleDelay) ++base_sample_count_;
    calibration_ += may_be_queued ? 1 : kUnqueuedSampleWeight;
  }

  Duration get_queue_delay() const { return queue_delay_; }
  // The first samples may all have been queued, which would overstate the link's rate.
  bool is_calibrated() const { return calibration_ >= 5 * kUnqueuedSampleWeight; }

  // The minimum of a few samples is above the true base delay by about this much.
  Duration get_base_delay_error() const {
    return kAssumedDelayNoise / std::max<int64_t>(base_sample_count_, 1);
  }

 private:
  // The base delay is the minimum of one to two windows. That is longer than any queue that the
  // controller tolerates, and follows a changed route and clock drift.
  static constexpr Duration kWindow = 2s;
  static constexpr Duration kAssumedDelayNoise = 40ms;
  // A sample that has waited longer says nothing about the base delay.
  static constexpr Duration kMaxBaseSampleDelay = 15ms;
  static constexpr uint64_t kUnqueuedSampleWeight = 15;

  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  Duration queue_delay_{};
  TimePoint window_end_ = TimePoint::min();
  uint64_t calibration_ = 0;
  int64_t base_sample_count_ = 0;
};

// What the feedback of one session says about the home link.
struct PathMonitor {
  // Only compared, never dereferenced: the session may have closed.
  const link::Session* session = nullptr;
  TimePoint feedback_time;
  // When the peer last reported a newly received datagram, on its clock.
  Duration progress_time{};
  QueueDelayFilter uplink;
  QueueDelayFilter downlink;
  // The counters at the previous feedback.
  link::DirectionCounters outbound;
  link::DirectionCounters inbound;
};

}  // namespace listcast::client
