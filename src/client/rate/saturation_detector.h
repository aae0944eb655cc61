#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace listcast::client {

// One observation at the far end of a bottleneck. The counters are cumulative.
struct DeliverySample {
  Duration time{};  // On the receiver's clock
  Duration queue_delay{};
  uint64_t received_bytes = 0;
  uint64_t expected_count = 0;
  uint64_t received_count = 0;
};

// Measures a link's capacity as its delivery rate while its queue is not empty. Loss without a
// queue, a constant extra delay and a stalled process are not saturation.
class SaturationDetector {
 public:
  // Returns the capacity in bits per second while the link is saturated. A capacity far below
  // `proven_bits_per_second`, which the link has carried before, needs stronger evidence, and one
  // that leaves no room for the recent load needs the strongest.
  std::optional<double> add_sample(const DeliverySample& sample, double proven_bits_per_second);
  void discard_samples();

 private:
  void measure_load(const DeliverySample& sample);
  double compute_loss_ratio(double ignored_loss_count) const;
  // Returns the most datagrams lost between two consecutive samples.
  double find_largest_loss_burst() const;
  bool is_delivery_even(double bytes_per_second) const;

  // The mean delivery rate between two recent samples without a queue, and the later of them.
  double load_bits_per_second_ = 0;
  std::optional<DeliverySample> load_sample_;
  Duration busy_start_time_{};
  std::vector<DeliverySample> busy_samples_;
};

}  // namespace listcast::client
