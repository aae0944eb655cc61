#pragma once

#include <utility>
#include <vector>

#include "client/common/peer.h"
#include "client/common/repair_message.h"
#include "link/timing.h"
#include "link/types.h"
#include "telemetry/loss_window.h"
#include "telemetry/probe.h"

namespace listcast::client {

// Counts the packets of one track that outages of the home link have taken. A relay cannot: the
// track may resume on another one, or may have had another path meanwhile.
class OutageLossCounter {
 public:
  void count_packet(TimePoint now, PeerMask receivers) {
    if (unconfirmed_count_++ == 0) {
      first_send_time_ = now;
      unconfirmed_receivers_ = receivers;
    } else if (now - first_send_time_ > link::kActiveSilenceTimeout) {
      expire_blocked_packets(now);
      blocked_times_.push_back(now);
    }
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
    const uint64_t lost_count =
        sample.reports_mostly_loss && now - first_send_time_ >= kMaxRepairDuration
            ? unconfirmed_count_
            : 0;
    // After an outage of only the downlink, the peer has received the datagrams.
    expire_blocked_packets(now);
    if (sample.reports_mostly_loss || !sample.follows_mostly_loss) expired_count_ = 0;
    if (lost_count + expired_count_ > 0) {
      if (get_loss(now).count.lost == 0) affected_receivers_ = unconfirmed_receivers_;
      affected_receivers_ &= unconfirmed_receivers_;
    }
    uplink_window_.add(now, unconfirmed_count_, lost_count);
    downlink_window_.add(now, unconfirmed_count_, expired_count_);
    blocked_times_.clear();
    unconfirmed_count_ = expired_count_ = 0;
  }

  // Returns the loss for a probe to `receivers`. If some of them are newer than an outage, it
  // removes those and returns that loss for the last time, because a relay keeps one probe per
  // stream.
  std::optional<telemetry::OutageLoss> report_loss(TimePoint now, PeerMask& receivers) {
    const telemetry::OutageLoss loss = get_loss(now);
    if (loss.count.lost == 0) return std::nullopt;
    const PeerMask affected_receivers = receivers & affected_receivers_;
    if (affected_receivers != receivers) uplink_window_ = downlink_window_ = {};
    if (affected_receivers == 0) return std::nullopt;
    receivers = affected_receivers;
    return loss;
  }

 private:
  // The uplink's comes first, because the downlink's applies only to video.
  telemetry::OutageLoss get_loss(TimePoint now) const {
    const bool is_downlink = uplink_window_.get_sum(now).lost == 0;
    const telemetry::LossWindow& window = is_downlink ? downlink_window_ : uplink_window_;
    return {window.get_sum(now), window.get_loss_age(now), is_downlink};
  }

  void expire_blocked_packets(TimePoint now) {
    const auto end = std::ranges::lower_bound(blocked_times_, now - link::kMaxRepairAge);
    expired_count_ += end - blocked_times_.begin();
    blocked_times_.erase(blocked_times_.begin(), end);
  }

  // The packets since the last echo.
  uint64_t unconfirmed_count_ = 0;
  TimePoint first_send_time_;
  PeerMask unconfirmed_receivers_ = 0;
  // Those among them that a session without feedback holds back if they are video: the times of
  // those that can still be sent, and the count of the others.
  std::vector<TimePoint> blocked_times_;
  uint64_t expired_count_ = 0;
  telemetry::LossWindow uplink_window_;
  telemetry::LossWindow downlink_window_;
  // Those that all outages of both windows have affected.
  PeerMask affected_receivers_ = 0;
};

}  // namespace listcast::client
