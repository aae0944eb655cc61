#include "client/rate/rate_controller.h"

#include <cmath>

#include "link/format.h"

namespace listcast::client {
namespace {

// The share of the estimate that the pacers use. The rest absorbs the estimate's error.
constexpr double kUplinkPacingRatio = 0.95;
constexpr double kDownlinkPacingRatio = 0.97;
// A path without feedback for this long says nothing about the current queue.
constexpr Duration kMaxFeedbackAge = 150ms;
// A saturated link delivers continuously: a full datagram takes 60 ms at the lowest estimate. After
// a longer silence, a process or the path has stalled, and its backlog says nothing about capacity.
constexpr Duration kMinStallDuration = 65ms;
constexpr Duration kStallRecoveryTime = 100ms;
// What a path lost while it gave no feedback for this long says nothing about the home link.
constexpr Duration kMinOutageDuration = 500ms;
constexpr Duration kPathExpiry = 10s;
constexpr double kReallocationThreshold = 0.03;

// Bytes sent prove a rate only if the queue has not overflowed.
constexpr double kMinDeliveryRatio = 0.88;
constexpr Duration kMaxProvingQueueDelay = 120ms;
constexpr Duration kMaxCalibrationQueueDelay = 2ms;
constexpr Duration kDeliveryRatioTime = 300ms;
// A burst that queues this long starts the pacer before a larger one saturates the link. This
// applies only if the proven rate carries the media with headroom, and explains the delay.
constexpr Duration kBurstQueueDelay = 30ms;
constexpr double kBurstHeadroomRatio = 1.4;
// A link that is otherwise clean has overflowed if it loses this many datagrams, and most of those
// sent, between two feedback frames.
constexpr int64_t kMinBurstLossCount = 12;
constexpr double kCleanDeliveryRatio = 0.95;
// A relay sheds video before its own backlog gets this long, so a longer queue is the uplink's.
constexpr Duration kMaxRelayBacklog = 120ms;
// With several paths no single receiver sees the delivery rate, so a queue that stays above
// kCongestedQueueDelay for kCongestionDuration lowers the estimate by a factor.
constexpr Duration kCongestedQueueDelay = 40ms;
constexpr Duration kCongestionDuration = 150ms;
constexpr double kDecreaseFactor = 0.85;
// Time for one reaction to show in the feedback.
constexpr Duration kMinDecreaseInterval = 500ms;

// A probe is sent only into an empty queue.
constexpr Duration kMaxQueueDelayForProbe = 15ms;
// The pacer's backlog and the keyframes of a return would come on top of a full uplink.
constexpr Duration kPacingLingerTime = 1s;
// The relay's pacing rate leaves room for a queue beyond a probe's to drain in this time.
constexpr Duration kDownlinkDrainTime = 500ms;
constexpr Duration kProbeQueueDelay = 30ms;
constexpr double kMaxDrainRatio = 0.25;
// A DownlinkControl record can be lost, so it is repeated; one that ends pacing, for a while.
constexpr Duration kControlInterval = 300ms;
constexpr Duration kControlRepetitionTime = 2s;

bool differs_significantly(double value, double reference) {
  return std::abs(value - reference) > reference * kReallocationThreshold;
}

}  // namespace

void RateController::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                         size_t datagram_size) {
  const size_t datagram_count = (batch.size() + datagram_size - 1) / datagram_size;
  const size_t wire_size = batch.size() + datagram_count * link::get_header_overhead(destination);
  sent_bytes_ += wire_size;
  if (link::get_datagram_type(batch[0]) != link::DatagramType::kData)
    unreported_bytes_ += wire_size;
  sink_.send_datagram_batch(destination, batch, datagram_size);
}

void RateController::commit_sent_bytes(TimePoint now) {
  if (sent_bytes_ == committed_sent_bytes_) return;
  // An idle client keeps no log.
  if (uplink_demand_.bits_per_second > 0) uplink_.add_arrival(now, committed_sent_bytes_);
  if (unreported_bytes_ > 0) uplink_.add_lost_bytes(std::exchange(unreported_bytes_, 0));
  pacer_.count_sent_bytes(now, sent_bytes_ - committed_sent_bytes_);
  committed_sent_bytes_ = sent_bytes_;
}

void RateController::count_received_datagram(TimePoint now, const SocketAddress& source,
                                             size_t size) {
  if (now - std::exchange(receive_time_, now) > kMinStallDuration) handle_stall(now);
  downlink_totals_.received_bytes += size + link::get_header_overhead(source);
  if (downlink_.is_limited()) downlink_.add_departure(now, downlink_totals_.received_bytes);
}

void RateController::handle_stall(TimePoint now) {
  stall_end_time_ = now + kStallRecoveryTime;
  uplink_detector_.discard_samples();
  downlink_detector_.discard_samples();
}

void RateController::handle_established(const link::Session& session) {
  std::erase_if(paths_, [&](const PathMonitor& path) { return path.session == &session; });
  if (&session == controlled_session_) controlled_session_ = nullptr;
}

bool RateController::handle_feedback(TimePoint now, link::Session& session,
                                     const link::FeedbackSample& sample) {
  const bool is_primary = &session == attachments_.get_primary_session();
  if (!is_primary && session.get_tag() == kRelaySessionTag) return false;
  if (is_primary) may_relay_hold_ = sample.may_peer_hold;
  PathMonitor& path = get_path(now, session);
  if (now - std::exchange(path.feedback_time, now) > kMinOutageDuration) {
    path.outbound = sample.outbound;
    path.inbound = session.get_statistics().inbound;
  }
  path.downlink.add_sample(now, sample.inbound_delay);
  if (sample.outbound_delay) {
    // After a failure, paths start in a burst of control traffic, when the queue is rarely empty.
    const bool may_be_queued =
        !path.uplink.is_calibrated() && (!is_primary || attachments_.get_failover_count() > 0) &&
        uplink_.compute_max_queue_delay(
            sample.outbound_send_time,
            uplink_.find_total_before(sample.outbound_send_time, sent_bytes_)) >
            kMaxCalibrationQueueDelay;
    path.uplink.add_sample(now, *sample.outbound_delay, may_be_queued);
  }
  if (!session.is_active(now)) return false;
  if (sample.outbound.received_count != path.outbound.received_count) {
    path.progress_time = sample.peer_time;
  } else if (is_primary && sample.peer_time - path.progress_time > kMinStallDuration) {
    handle_stall(now);
  }
  const bool has_burst_loss = update_delivery_ratio(now, path, sample.outbound);
  if (now < stall_end_time_) {
    uplink_uncongested_time_ = now;
    return false;
  }

  // A shallow queue overflows during a burst, and has drained before any feedback waits in it.
  if (has_burst_loss && !has_direct_receivers_ && !sample.is_peer_backlogged) {
    uplink_.handle_burst(now);
  }
  estimate_uplink(now, path, sample);
  estimate_downlink(now, path, session.get_statistics().inbound);
  // Before that, a probe could prove nothing.
  if (path.uplink.is_calibrated()) probe_uplink(now);
  if (is_primary) control_downlink(now);
  return differs_significantly(get_uplink_capacity().value_or(0), allocated_uplink_capacity_) ||
         differs_significantly(get_downlink_capacity().value_or(0), allocated_downlink_capacity_);
}

void RateController::set_mode(TimePoint now, TransportMode mode) {
  const bool has_direct_receivers = mode == TransportMode::kMixed || mode == TransportMode::kDirect;
  if (std::exchange(has_direct_receivers_, has_direct_receivers) == has_direct_receivers) return;
  uplink_detector_.discard_samples();
  uplink_uncongested_time_ = now;
  pacing_end_time_ = now + kPacingLingerTime;
  update_pacer(now);
}

void RateController::set_demand(TimePoint now, Demand uplink, Demand downlink) {
  uplink_demand_ = uplink;
  downlink_demand_ = downlink;
  allocated_uplink_capacity_ = get_uplink_capacity().value_or(0);
  allocated_downlink_capacity_ = get_downlink_capacity().value_or(0);
  if (uplink_.is_fast(uplink.bits_per_second)) uplink_.release_limit();
  if (downlink_.is_fast(downlink.bits_per_second)) downlink_.release_limit();
  update_pacer(now);
}

std::optional<double> RateController::get_uplink_capacity() const {
  if (!uplink_.is_limited() && !has_direct_receivers_) return std::nullopt;
  return uplink_.get_bits_per_second();
}

std::optional<double> RateController::get_downlink_capacity() const {
  if (!downlink_.is_limited()) return std::nullopt;
  return downlink_.get_bits_per_second();
}

PathMonitor& RateController::get_path(TimePoint now, const link::Session& session) {
  const auto found = std::ranges::find(paths_, &session, &PathMonitor::session);
  if (found != paths_.end() && now - found->feedback_time < kPathExpiry) return *found;
  std::erase_if(paths_,
                [&](const PathMonitor& path) { return now - path.feedback_time >= kPathExpiry; });
  uplink_detector_.discard_samples();
  const link::SessionStatistics& statistics = session.get_statistics();
  return paths_.emplace_back(PathMonitor{
      .session = &session, .outbound = statistics.outbound, .inbound = statistics.inbound});
}

Duration RateController::find_shared_queue_delay(TimePoint now,
                                                 QueueDelayFilter PathMonitor::*direction) const {
  Duration queue_delay = Duration::max();
  for (const PathMonitor& path : paths_) {
    if (now - path.feedback_time > kMaxFeedbackAge) continue;
    queue_delay = std::min(queue_delay, (path.*direction).get_queue_delay());
  }
  return queue_delay;
}

bool RateController::update_delivery_ratio(TimePoint now, PathMonitor& path,
                                           const link::DirectionCounters& outbound) {
  const link::DirectionCounters previous = std::exchange(path.outbound, outbound);
  const auto expected_count =
      static_cast<int64_t>(outbound.expected_count - previous.expected_count);
  const auto received_count =
      static_cast<int64_t>(outbound.received_count - previous.received_count);
  uplink_.handle_loss(now, expected_count - received_count);
  if (expected_count > received_count) {
    uplink_.add_lost_bytes((expected_count - received_count) * link::PathMtu::kMaxMtu);
  }
  const bool was_clean = uplink_received_count_ >= uplink_expected_count_ * kCleanDeliveryRatio;
  const Duration interval = now - std::exchange(uplink_feedback_time_, now);
  const double weight = std::exp(-to_seconds(interval) / to_seconds(kDeliveryRatioTime));
  uplink_expected_count_ = uplink_expected_count_ * weight + expected_count;
  uplink_received_count_ = uplink_received_count_ * weight + received_count;
  return was_clean &&
         expected_count - received_count >= std::max(kMinBurstLossCount, received_count);
}

void RateController::estimate_uplink(TimePoint now, PathMonitor& path,
                                     const link::FeedbackSample& sample) {
  const link::DirectionCounters& outbound = sample.outbound;
  if (!sample.outbound_delay || uplink_demand_.bits_per_second == 0) return;

  const Duration queue_delay = path.uplink.get_queue_delay();
  const uint64_t byte_total = uplink_.find_total_before(sample.outbound_send_time, sent_bytes_);
  const double delivery_ratio =
      std::min(1.0, uplink_received_count_ / std::max(uplink_expected_count_, 1.0));
  if (path.uplink.is_calibrated() && delivery_ratio >= kMinDeliveryRatio &&
      queue_delay <= kMaxProvingQueueDelay) {
    uplink_.add_departure(
        sample.outbound_send_time + queue_delay + path.uplink.get_base_delay_error(), byte_total);
    if (queue_delay >= kBurstQueueDelay && !has_direct_receivers_ && !sample.is_peer_backlogged &&
        uplink_.get_bits_per_second() >= uplink_demand_.bits_per_second * kBurstHeadroomRatio &&
        uplink_.compute_max_queue_delay(sample.outbound_send_time, byte_total) >=
            queue_delay * 2 / 3) {
      uplink_.handle_burst(now);
    }
  }

  if (!has_direct_receivers_) {
    if (path.session != attachments_.get_primary_session()) return;
    if (sample.is_peer_backlogged && queue_delay < kMaxRelayBacklog)
      return uplink_detector_.discard_samples();
    if (const auto capacity =
            uplink_detector_.add_sample({sample.peer_time, queue_delay, outbound.received_bytes,
                                         outbound.expected_count, outbound.received_count},
                                        uplink_.get_bits_per_second())) {
      handle_uplink_saturation(now, *capacity, queue_delay);
    }
  } else if (const Duration shared_delay = find_shared_queue_delay(now, &PathMonitor::uplink);
             shared_delay < kCongestedQueueDelay) {
    uplink_uncongested_time_ = now;
  } else if (now - uplink_uncongested_time_ >= kCongestionDuration &&
             now - kMinDecreaseInterval >= uplink_saturation_time_) {
    const double offered_rate =
        std::min(uplink_.get_bits_per_second(), uplink_demand_.bits_per_second);
    handle_uplink_saturation(now, offered_rate * kDecreaseFactor, shared_delay);
  }
  update_pacer(now);
}

void RateController::handle_uplink_saturation(TimePoint now, double bits_per_second,
                                              Duration queue_delay) {
  uplink_.handle_saturation(now, bits_per_second);
  uplink_saturation_time_ = now;
  prober_.stop_probe();
  update_pacer(now);
  // Video waits until the modem's queue has drained, because audio cannot overtake it there. What
  // the queue has dropped counts too, so that the mean offered load returns to the capacity.
  pacer_.delay_video(now, std::max(queue_delay, uplink_.compute_max_queue_delay(
                                                    now, sent_bytes_, kUplinkPacingRatio)));
}

void RateController::estimate_downlink(TimePoint now, PathMonitor& path,
                                       const link::DirectionCounters& inbound) {
  const uint64_t expected_count = inbound.expected_count - path.inbound.expected_count;
  const uint64_t received_count = inbound.received_count - path.inbound.received_count;
  downlink_.handle_loss(now, static_cast<int64_t>(expected_count - received_count));
  downlink_totals_.expected_count += expected_count;
  downlink_totals_.received_count += received_count;
  path.inbound = inbound;
  downlink_totals_.time = now.time_since_epoch();
  downlink_totals_.queue_delay = find_shared_queue_delay(now, &PathMonitor::downlink);

  if (const auto capacity =
          downlink_detector_.add_sample(downlink_totals_, downlink_.get_bits_per_second())) {
    downlink_.handle_saturation(now, *capacity);
  } else if (downlink_.is_limited() && path.downlink.is_calibrated()) {
    downlink_.add_arrival(now - path.downlink.get_queue_delay(), downlink_totals_.received_bytes);
  }
}

void RateController::probe_uplink(TimePoint now) {
  if (!is_uplink_paced_ || prober_.is_probing() || pacer_.has_token_deficit(now) ||
      uplink_demand_.bits_per_second == 0 ||
      find_shared_queue_delay(now, &PathMonitor::uplink) > kMaxQueueDelayForProbe) {
    return;
  }
  const bool is_urgent = uplink_demand_.is_restricted || pacer_.get_backlog() > kMaxFeedbackAge;
  if (const auto probe = uplink_.poll_probe(now, is_urgent)) {
    prober_.start_probe(now, *probe, sent_bytes_);
  }
}

void RateController::control_downlink(TimePoint now) {
  link::Session& session = *attachments_.get_primary_session();
  wire::DownlinkControl control;
  if (const auto capacity = get_downlink_capacity()) {
    const double drain_ratio =
        std::clamp(to_seconds(downlink_totals_.queue_delay - kProbeQueueDelay) /
                       to_seconds(kDownlinkDrainTime),
                   0.0, kMaxDrainRatio);
    control.pacing_rate_kbps = *capacity * (kDownlinkPacingRatio - drain_ratio) / 1000;
    control_end_time_ = now + kControlRepetitionTime;
    if (downlink_totals_.queue_delay <= kMaxQueueDelayForProbe) {
      control.padding_size =
          downlink_.poll_probe(now, downlink_demand_.is_restricted).value_or(Probe{}).burst_size;
    }
  }
  const bool is_current = &session == controlled_session_ && control.padding_size == 0 &&
                          !differs_significantly(control.pacing_rate_kbps, pacing_rate_kbps_);
  if (control_end_time_ == TimePoint::min() ||
      (is_current && (now < control_time_ || now > control_end_time_))) {
    return;
  }
  session.send_record(now, wire::kDownlinkControlRecord, wire::encode_downlink_control(control));
  controlled_session_ = &session;
  pacing_rate_kbps_ = control.pacing_rate_kbps;
  control_time_ = now + kControlInterval;
}

void RateController::update_pacer(TimePoint now) {
  // While the last relay is in doubt, duplicated keyframes would delay the direct handshakes.
  const bool is_paced =
      (get_uplink_capacity() || attachments_.expects_relay_loss() || now < pacing_end_time_) &&
      !uplink_.is_fast(uplink_demand_.bits_per_second);
  const double rate = uplink_.get_bits_per_second() * kUplinkPacingRatio;
  pacer_.set_rate(now, is_paced ? std::optional(rate) : std::nullopt);
  // The relay may well work, and then the handshakes must not add to the video's delivery gap.
  pacer_.set_limits_pauses(attachments_.has_relay() && attachments_.expects_relay_loss());
  pacer_.set_is_rate_provisional(!get_uplink_capacity());
  if (!is_paced) prober_.stop_probe();
  // What was sent unpaced may still be queued.
  if (is_paced && !is_uplink_paced_) {
    pacer_.delay_video(now, uplink_.compute_max_queue_delay(now, sent_bytes_));
  }
  is_uplink_paced_ = is_paced;
}

}  // namespace listcast::client
