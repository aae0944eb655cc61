#pragma once

#include <optional>

#include "link/types.h"
#include "telemetry/loss_period.h"

namespace listcast::telemetry {

// How many missing datagrams per direction the sending or receiving relay may have dropped itself.
struct LossAllowance {
  uint64_t inbound_count = 0;
  uint64_t outbound_count = 0;
};

// What one sample added.
struct LinkIncrement {
  LossCount inbound;
  LossCount outbound;
  // Like `inbound`, but with every gap at once, although a reordered datagram may still fill it.
  LossCount unsettled_inbound;
  uint64_t queue_drop_count = 0;
  // Missing datagrams that were within the allowance.
  LossAllowance allowed_loss;
};

// The loss of one direction of a link.
struct LinkLoss {
  LossWindow raw;       // Datagrams
  LossWindow residual;  // Records
  LossPeriodTracker periods;
};

// Turns a session's cumulative datagram counters into loss windows. Counters that restart, or that
// a peer misreports, never produce loss in the inbound window.
class LinkMeter {
 public:
  LinkIncrement add_sample(TimePoint now, const link::SessionStatistics& statistics,
                           const LossAllowance& allowance);

  // Discards every gap in the counters until datagrams have arrived in two more samples, by which
  // time both ends have seen the gaps of an outage.
  void discard_pending_loss() { discarding_sample_count_ = 2; }

  const LinkLoss& get_inbound() const { return inbound_.loss; }
  const LinkLoss& get_outbound() const { return outbound_.loss; }
  // Inbound datagrams that are missing but were within the allowance.
  const LossWindow& get_overflow_loss() const { return overflow_loss_; }
  // The same for outbound datagrams.
  const LossWindow& get_send_loss() const { return send_loss_; }
  uint32_t get_restart_count() const { return restart_count_; }
  Duration get_rtt() const { return previous_.smoothed_rtt; }

 private:
  struct DirectionMeter {
    void discard_gaps(const link::DirectionCounters& counters);
    // Adds `sent_count` datagrams and the new loss beyond `allowance`, and returns them.
    LossCount add_counters(TimePoint now, uint64_t sent_count, uint64_t allowance,
                           const link::DirectionCounters& previous,
                           const link::DirectionCounters& current);

    // Settled loss counts only above this value.
    uint64_t baseline = 0;
    int settling_sample_count = 0;
    uint64_t previous_sent_count = 0;
    LinkLoss loss;
  };

  link::SessionStatistics previous_;
  std::optional<TimePoint> sample_time_;
  uint32_t restart_count_ = 0;
  int discarding_sample_count_ = 0;
  DirectionMeter inbound_;
  DirectionMeter outbound_;
  LossWindow overflow_loss_;
  LossWindow send_loss_;
};

}  // namespace listcast::telemetry
