#pragma once

#include <array>
#include <cstdint>

#include "link/types.h"

namespace listcast::client {

// Decides whether the delay or the loss of the path to the primary is the relay's. The backup is
// the reference, because its datagrams share the client's own link.
class SlowRelayDetector {
 public:
  struct Measurement {
    Duration response_time{};
    bool is_backlogged = false;
    // Inbound and outbound.
    std::array<link::DirectionCounters, 2> counters;
  };

  struct Sample {
    Measurement primary;
    Measurement backup;
    // It only starts a comparison, because it may still reflect an outage that has ended.
    double recent_loss_ratio = 0;
  };

  enum class Verdict : uint8_t {
    kNormal,
    // The backup should be measured continuously.
    kUndecided,
    kSlow,
  };

  // Call it whenever either relay has answered.
  Verdict add_sample(TimePoint now, const Sample& sample);

 private:
  Verdict compare_backlog(TimePoint now, const Sample& sample);
  Verdict compare_delay_and_loss(TimePoint now, const Sample& sample);

  // Since when only the primary has reported a backlog.
  TimePoint backlog_start_time_ = kNever;
  // Since when the primary has been worse in every sample, and the sample of that time.
  TimePoint start_time_ = kNever;
  Sample start_sample_;
  // When the backup had made enough exchanges since then.
  TimePoint backup_measurement_time_ = kNever;
  bool is_always_delayed_ = false;
};

}  // namespace listcast::client
