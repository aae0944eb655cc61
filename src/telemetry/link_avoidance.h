#pragma once

#include <optional>

#include "telemetry/loss_window.h"

namespace listcast::telemetry {

// Decides whether routing should avoid a link. An avoided link carries too little traffic to show
// that it has recovered, so it is retried after a hold time that doubles with each relapse.
class LinkAvoidance {
 public:
  // `queue_delay` is the excess of the round trip over its usual value.
  void add_queue_delay(TimePoint now, Duration queue_delay);
  // `outbound` is the loss that the neighbor reports, and `shedding` what this relay has dropped to
  // stay within the link's estimated capacity.
  void update_state(TimePoint now, const LossWindow& outbound, const LossWindow& shedding);
  bool is_avoided() const { return is_avoided_; }

 private:
  bool is_persistently_lossy(TimePoint now, const LossWindow& outbound, const LossWindow& shedding);

  bool is_avoided_ = false;
  std::optional<TimePoint> lossy_since_;
  TimePoint queue_time_ = TimePoint::min();
  TimePoint release_time_;
  Duration hold_time_{};
};

}  // namespace listcast::telemetry
