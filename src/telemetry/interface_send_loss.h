#pragma once

#include "telemetry/loss_window.h"

namespace listcast::telemetry {

// The outbound gaps of one session that unidentified drops of its interface explain. Those drops
// may be another process's, so gaps at the link's own rate, before or after them, blame no hop.
class InterfaceSendLoss {
 public:
  // Loss that begins together with the drops has shown its own rate after this time.
  static constexpr Duration kComparisonDuration = 5s;

  // `gaps` and `has_drops` are of one sample. `link_loss` has the session's other gaps.
  void add_sample(TimePoint now, const LossCount& gaps, bool has_drops,
                  const LossWindow& link_loss);
  // Returns the gaps in the loss window that are evidence against this node.
  uint64_t count_own_loss(TimePoint now, const LossWindow& link_loss) const;

 private:
  // The samples whose gaps exceeded the link's earlier rate.
  LossWindow unusual_gaps_;
  Period gap_period_{TimePoint::min(), TimePoint::min()};
  TimePoint decision_time_;
  int consecutive_drop_sample_count_ = 0;
};

}  // namespace listcast::telemetry
