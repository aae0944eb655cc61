#include "tests/bottleneck/tcp_flow.h"

#include <algorithm>
#include <cmath>

namespace listcast::bottleneck {
namespace {

constexpr double kCubicBeta = 0.7;
constexpr double kCubicC = 0.4;
constexpr Duration kRetransmissionTimeout = 1s;

}  // namespace

void TcpFlow::send_packets(TimePoint now, std::vector<Transmission>& packets) {
  while (const auto result = pop_result(now - feedback_delay_)) {
    --in_flight_count_;
    if (result->send_time < decrease_time_) continue;
    result->arrival_time ? increase_window(now) : decrease_window(now);
  }
  while (in_flight_count_ + 1 <= window_ || now - send_time_ > kRetransmissionTimeout) {
    packets.push_back({now, 1500});
    ++in_flight_count_;
    send_time_ = now;
  }
}

void TcpFlow::increase_window(TimePoint now) {
  if (window_ < slow_start_threshold_) {
    window_ += 1;
  } else if (algorithm_ == TcpAlgorithm::kReno) {
    window_ += 1 / window_;
  } else {
    const double plateau_seconds = std::cbrt(window_before_decrease_ * (1 - kCubicBeta) / kCubicC);
    const double target =
        kCubicC * std::pow(to_seconds(now - decrease_time_) - plateau_seconds, 3) +
        window_before_decrease_;
    reno_friendly_window_ += 3 * (1 - kCubicBeta) / (1 + kCubicBeta) / window_;
    window_ = std::max(reno_friendly_window_, window_ + std::clamp(target / window_ - 1, 0.0, 0.5));
  }
}

void TcpFlow::decrease_window(TimePoint now) {
  window_before_decrease_ = window_;
  window_ = std::max(2.0, window_ * (algorithm_ == TcpAlgorithm::kReno ? 0.5 : kCubicBeta));
  reno_friendly_window_ = slow_start_threshold_ = window_;
  decrease_time_ = now;
}

}  // namespace listcast::bottleneck
