#pragma once

#include <algorithm>

#include "emulation/fast_random.h"

namespace listcast::emulation {

// Random loss in bursts of geometrically distributed length (the Gilbert model). A mean burst
// length of 1 selects independent loss.
class LossModel {
 public:
  LossModel(double loss_percent, double mean_burst_packets) {
    const double loss = loss_percent / 100;
    if (mean_burst_packets <= 1 || loss >= 1) {
      start_probability_ = continue_probability_ = loss;
      return;
    }
    // Short bursts cannot reach a high loss rate. The rate then takes precedence.
    const double end_probability = std::min(1 / mean_burst_packets, (1 - loss) / loss);
    start_probability_ = end_probability * loss / (1 - loss);
    continue_probability_ = 1 - end_probability;
  }

  bool draw_loss(FastRandom& random) {
    const double probability = is_in_burst_ ? continue_probability_ : start_probability_;
    is_in_burst_ = probability > 0 && random.draw_fraction() < probability;
    return is_in_burst_;
  }

 private:
  double start_probability_;
  double continue_probability_;
  bool is_in_burst_ = false;
};

}  // namespace listcast::emulation
