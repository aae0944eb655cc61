#pragma once

#include <optional>

#include "base/time.h"
#include "webrtc/counters.h"

namespace listcast::webrtc {

// Estimates the downlink of a receiver that sends no transport-wide feedback, from its receiver
// reports, its NACKs and its REMB. It cannot probe, so it raises a limit on trial, ever less often
// while the trials fail.
class ReportEstimator {
 public:
  void add_sent_bytes(TimePoint now, size_t size) {
    if (start_time_ == kNever) start_time_ = now;
    sent_bytes_ += size;
  }
  // `loss` is that of one stream since its previous report.
  void handle_report(TimePoint now, LossCount loss);
  void handle_receiver_estimate(TimePoint now, double bits_per_second);
  // In bits per second. Absent without a limit.
  std::optional<double> get_rate() const { return rate_; }

 private:
  void lower_rate(TimePoint now, double bits_per_second);

  std::optional<double> rate_;
  // These three describe the current measurement interval.
  TimePoint start_time_ = kNever;
  uint64_t sent_bytes_ = 0;
  LossCount loss_;
  // In bits per second: of the last complete interval, and the last REMB.
  double send_rate_ = 0;
  double receiver_estimate_ = 0;
  TimePoint decrease_time_ = TimePoint::min();
  // From a decrease to the next trial.
  Duration trial_delay_{};
};

}  // namespace listcast::webrtc
