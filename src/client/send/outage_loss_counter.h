#pragma once

#include "client/common/peer.h"
#include "client/common/repair_message.h"
#include "link/timing.h"
#include "link/types.h"
#include "telemetry/loss_window.h"
#include "telemetry/probe.h"

namespace listcast::client {

// Counts the packets of one track that outages of the uplink have taken. A relay cannot: the track
// may resume on another one, or may have had another path meanwhile.
class OutageLossCounter {
 public:
  void count_packet(TimePoint now, PeerMask receivers) {
    if (unconfirmed_count_++ > 0) return;
    first_send_time_ = now;
    unconfirmed_receivers_ = receivers;
  }

  void remove_receivers(PeerMask receivers) {
    unconfirmed_receivers_ &= ~receivers;
    affected_receivers_ &= ~receivers;
  }

  // Takes each `sample` with an echo, of relay sessions and direct ones.
  void handle_echo(TimePoint now, const link::FeedbackSample& sample) {
    // An idle session's keepalive can echo a datagram from before the outage.
    const bool is_stale =
        sample.outbound_send_time <
        std::min(first_send_time_, now - sample.rtt.value_or(0ns) - 2 * link::kMaxFeedbackInterval);
    if (unconfirmed_count_ == 0 || is_stale) return;
    // After an outage of only the downlink, the peer has received the datagrams.
    const bool is_lost = sample.reports_mostly_loss && now - first_send_time_ >= kMaxRepairDuration;
    if (is_lost) {
      if (window_.get_sum(now).lost == 0) affected_receivers_ = unconfirmed_receivers_;
      affected_receivers_ &= unconfirmed_receivers_;
    }
    window_.add(now, unconfirmed_count_, is_lost ? unconfirmed_count_ : 0);
    unconfirmed_count_ = 0;
  }

  // Returns the loss for a probe to `receivers`. If some of them are newer than an outage, it
  // removes those and returns that loss for the last time, because a relay keeps one probe per
  // stream.
  std::optional<telemetry::OutageLoss> report_loss(TimePoint now, PeerMask& receivers) {
    const telemetry::OutageLoss loss{window_.get_sum(now), window_.get_loss_age(now)};
    if (loss.count.lost == 0) return std::nullopt;
    const PeerMask affected_receivers = receivers & affected_receivers_;
    if (affected_receivers != receivers) window_ = {};
    if (affected_receivers == 0) return std::nullopt;
    receivers = affected_receivers;
    return loss;
  }

 private:
  // The packets since the last echo.
  uint64_t unconfirmed_count_ = 0;
  TimePoint first_send_time_;
  PeerMask unconfirmed_receivers_ = 0;
  telemetry::LossWindow window_;
  // Those that all outages of `window_` have affected.
  PeerMask affected_receivers_ = 0;
};

}  // namespace listcast::client
