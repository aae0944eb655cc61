#pragma once

#include <limits>

#include "tests/bottleneck/flow.h"

namespace listcast::bottleneck {

enum class TcpAlgorithm : uint8_t { kReno, kCubic };

// A bulk sender with selective acknowledgements: slow start, then Reno (RFC 5681) or CUBIC
// (RFC 9438).
class TcpFlow final : public Flow {
 public:
  TcpFlow(TcpAlgorithm algorithm, Duration feedback_delay)
      : algorithm_(algorithm), feedback_delay_(feedback_delay) {}

  void send_packets(TimePoint now, std::vector<Transmission>& packets) override;

 private:
  void increase_window(TimePoint now);
  void decrease_window(TimePoint now);

  TcpAlgorithm algorithm_;
  Duration feedback_delay_;
  // In segments.
  double window_ = 10;
  double slow_start_threshold_ = std::numeric_limits<double>::infinity();
  double window_before_decrease_ = 0;
  double reno_friendly_window_ = 0;
  int in_flight_count_ = 0;
  TimePoint decrease_time_;
  TimePoint send_time_;
};

}  // namespace listcast::bottleneck
