#pragma once

#include <deque>

#include "congestion/delay_controller.h"

namespace listcast::congestion {

// The delay-based controller of Google Congestion Control (draft-ietf-rmcat-gcc-02, section 5),
// with a least-squares trend in place of the draft's Kalman filter, as browsers have. The product
// uses NadaController; journal/rate-control.md compares them.
class GccController final : public DelayController {
 public:
  double update_rate(const Observation& observation, double bits_per_second) override;
  void handle_rate_reset() override { congested_bits_per_second_.reset(); }

 private:
  enum class Usage : uint8_t { kNormal, kOveruse, kUnderuse };

  struct Group {
    TimePoint start_time;
    Sample last_sample;
    double smoothed_delay_ms = 0;
  };

  double compute_delay_slope() const;
  void detect_usage(Duration interval);

  std::deque<Group> groups_;
  double trend_ms_ = 0;
  double threshold_ms_ = 12.5;
  Duration overuse_duration_{};
  Usage usage_ = Usage::kNormal;
  // The delivered rate at the last decrease, while the rate is near it.
  std::optional<double> congested_bits_per_second_;
};

}  // namespace listcast::congestion
