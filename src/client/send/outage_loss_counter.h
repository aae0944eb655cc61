#pragma once

#include "client/common/timing_profile.h"
#include "link/types.h"
#include "telemetry/loss_window.h"
#include "telemetry/probe.h"

namespace listcast::client {

// Counts the packets of one track that outages of the uplink have taken. A relay cannot: the track
// may resume on another one, or may have had another path meanwhile.
class OutageLossCounter {
 public:
  void count_packet(TimePoint now) {
    if (unconfirmed_count_++ == 0) first_send_time_ = now;
  }

  // Takes each `sample` with an echo, of relay sessions and direct ones.
  void handle_echo(TimePoint now, const link::FeedbackSample& sample) {
    if (unconfirmed_count_ == 0) return;
    // After an outage of only the downlink, the peer has received the datagrams.
    const bool is_lost = sample.reports_mostly_loss && now - first_send_time_ >= kMaxRepairDuration;
    window_.add(now, unconfirmed_count_, is_lost ? unconfirmed_count_ : 0);
    unconfirmed_count_ = 0;
  }

  std::optional<telemetry::OutageLoss> find_loss(TimePoint now) const {
    const telemetry::LossCount count = window_.get_sum(now);
    if (count.lost == 0) return std::nullopt;
    return telemetry::OutageLoss{count, window_.get_loss_age(now)};
  }

 private:
  // The packets since the last echo.
  uint64_t unconfirmed_count_ = 0;
  TimePoint first_send_time_;
  telemetry::LossWindow window_;
};

}  // namespace listcast::client
