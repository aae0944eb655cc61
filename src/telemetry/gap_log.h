// Dates the loss of one direction of a session by its datagram counters.
#pragma once

#include <vector>

#include "telemetry/drop_allowance.h"
#include "telemetry/loss_period.h"

namespace listcast::telemetry {

struct RawLoss {
  LossWindow raw;
  LossPeriodTracker periods;
};

// The loss of one direction of a link, whose `raw` counts datagrams.
struct LinkLoss : RawLoss {
  LossWindow residual;  // Records
};

// When the datagrams that the peer has not reported yet were sent.
class SendTimeLog {
 public:
  // The datagrams below counter `sent_count` were sent by `time`.
  void add_sample(TimePoint time, uint64_t sent_count);
  // Returns the time of the first sample that included `sent_count` datagrams, or else `fallback`.
  TimePoint find_time(uint64_t sent_count, TimePoint fallback) const;
  // Returns the samples that end within the `count` datagrams from counter `begin`, with their
  // counts relative to it.
  SendTimeLog copy_range(uint64_t begin, uint64_t count) const;
  void remove_reported_samples(uint64_t expected_count);

 private:
  std::vector<std::pair<TimePoint, uint64_t>> samples_;
};

// A gap counts as loss only when it settles, which can be many seconds after it opened. Gaps settle
// in the order of their counters, so the log keeps the open ones in that order, with their dates.
class GapLog {
 public:
  // The counters that the receiver has newly learned of in one sample.
  struct Range {
    // When its missing datagrams were sent, and the earliest time at which the last may have been.
    Period period;
    TimePoint drop_time;
    uint64_t datagram_count = 0;
    LossCount residual;
    // The gaps that have not settled: those that will count as loss, and those that will not.
    uint64_t gap_count = 0;
    uint64_t discarded_count = 0;
    // The earlier `drop_time` of each smaller number of gaps, for when reordered datagrams fill
    // some.
    SendTimeLog earlier_drop_times;
  };

  // Takes all of a sample's gaps, and returns how many are new. It forgets those that were filled.
  uint64_t count_new_gaps(const Gaps& gaps);
  void add_range(const Range& range);
  // No open gap will count as loss.
  void discard_gaps();
  // Settles the oldest `settled_count` gaps. Adds up to `max_lost_count` of them to `loss`, and
  // returns that number.
  uint64_t settle_gaps(uint64_t settled_count, uint64_t max_lost_count, RawLoss& loss);

 private:
  // From the oldest one with an open gap on.
  std::vector<Range> ranges_;
  // The open gaps that have not settled in time, such as those of a closed session in a link's sum.
  uint64_t abandoned_count_ = 0;
  // Those of them that the current sample settles. They have no date, and are no loss.
  uint64_t settling_abandoned_count_ = 0;
};

}  // namespace listcast::telemetry
