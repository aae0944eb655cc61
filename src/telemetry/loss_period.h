#pragma once

#include "telemetry/loss_window.h"

namespace listcast::telemetry {

// A hop's counts from the first to the last drop of one period of loss.
struct LossPeriod {
  Period period;
  LossCount count;     // Before repair
  LossCount residual;  // After repair
};

// Finds the start and the end of a hop's latest loss, among sporadic drops, by a cumulative sum
// (CUSUM) of the loss above kSporadicLossRatio.
class LossPeriodTracker {
 public:
  // Adds the counts of the sampling interval that ended at `time`.
  void add_sample(TimePoint time, const LossCount& count, const LossCount& residual);
  // Its counts are 0 if there was no loss yet.
  const LossPeriod& get_latest() const { return latest_; }

 private:
  LossPeriod latest_;
  // The samples after the end of latest_.
  LossCount later_count_;
  uint64_t later_record_count_ = 0;
};

}  // namespace listcast::telemetry
