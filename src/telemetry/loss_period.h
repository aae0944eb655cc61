#pragma once

#include "telemetry/loss_window.h"

namespace listcast::telemetry {

// A hop's counts from the first to the last drop of one period of loss.
struct LossPeriod {
  Period period;
  LossCount count;     // Before repair
  LossCount residual;  // After repair
  // The counts between the previous period and this one.
  LossCount preceding_count;
  uint64_t preceding_record_count = 0;
};

// Sums consecutive periods of one hop, with the traffic between them.
class LossPeriodSum {
 public:
  // Takes the hop's latest period, which may be the previous call's with higher counts.
  void add_period(const LossPeriod& loss);
  LossCount get_count() const { return earlier_count_ + latest_.count; }
  LossCount get_residual() const { return earlier_residual_ + latest_.residual; }

 private:
  LossCount earlier_count_;
  LossCount earlier_residual_;
  LossPeriod latest_;
};

// Finds the start and the end of a hop's latest loss, among sporadic drops, by a cumulative sum
// (CUSUM) of the loss above kSporadicLossRatio.
class LossPeriodTracker {
 public:
  void add_sample(const Period& period, const LossCount& count, const LossCount& residual);
  // Adds the counts of the sampling interval that ended at `time`.
  void add_sample(TimePoint time, const LossCount& count, const LossCount& residual) {
    add_sample({time - kSampleInterval, time}, count, residual);
  }
  // Its counts are 0 if there was no loss yet.
  const LossPeriod& get_latest() const { return latest_; }

 private:
  LossPeriod latest_;
  // The samples after the end of latest_.
  LossCount later_count_;
  uint64_t later_record_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace listcast::telemetry
