#include "webrtc/downlink.h"

namespace listcast::webrtc {
namespace {

// IPv4, UDP and the SRTP tag.
constexpr size_t kPacketOverhead = 44;
constexpr size_t kMaxUnreportedCount = 8192;
constexpr Duration kBurstDuration = 2ms;
// Outlasts most bursts of loss, and fits a browser's smallest audio buffer.
constexpr Duration kDuplicateDelay = 10ms;
// What congestion::kFillRatio leaves of the rate.
constexpr double kRedundancyRatio = 1 - congestion::kFillRatio;
constexpr Duration kRedundancyBurstDuration = 500ms;
constexpr double kLowLossRatio = 0.0002;
constexpr double kHighLossRatio = 0.015;
constexpr Duration kMaxCopyReportDelay = 1s;

}  // namespace

void Downlink::send_packet(TimePoint now, SharedPacket packet, Priority priority) {
  if (priority == Priority::kAudio || (!rate_ && queued_bytes_ == 0)) {
    return stage_packet(now, std::move(packet), priority != Priority::kAudio);
  }
  queued_bytes_ += packet->get_size();
  queues_[priority == Priority::kVideo].push_back(std::move(packet));
}

void Downlink::send_rtcp(TimePoint now, ByteView datagram) {
  stage_packet(now, OutgoingPacket::create_copy(OutgoingPacket::Form::kRtcp, datagram),
               /*is_video=*/false);
}

void Downlink::stage_packet(TimePoint now, SharedPacket packet, bool is_video) {
  if (rate_ && packet->get_form() != OutgoingPacket::Form::kRtcp)
    pacer_->consume(now, packet->get_size() + kPacketOverhead);
  (is_video ? staged_video_ : staged_small_packets_).push_back(std::move(packet));
  flush_time_ = now;
}

void Downlink::discard_packets(uint32_t ssrc) {
  const auto has_ssrc = [&](const SharedPacket& packet) { return packet->ssrc == ssrc; };
  loss_.remove_stream(ssrc);
  std::erase_if(duplicates_, [&](const auto& entry) { return has_ssrc(entry.second); });
  for (auto* packets : {&staged_video_, &staged_small_packets_})
    packets->erase(std::remove_if(packets->begin(), packets->end(), has_ssrc), packets->end());
  for (auto& queue : queues_) {
    std::erase_if(queue, [&](const SharedPacket& packet) {
      if (has_ssrc(packet)) queued_bytes_ -= packet->get_size();
      return has_ssrc(packet);
    });
  }
}

void Downlink::prefetch_feedback_state() const {
  prefetch_front(sent_packets_);
  prefetch_object(loss_);
  prefetch_object(gate_);
}

std::vector<SharedPacket> Downlink::handle_feedback(TimePoint now,
                                                    const rtp::TransportFeedback& feedback) {
  std::vector<SharedPacket> lost_packets;
  loss_.add_feedback(now, feedback.feedback_count);
  first_feedback_time_ = std::min(first_feedback_time_, now);
  uint16_t sequence = feedback.base_sequence;
  std::optional<Duration> delay;
  const size_t covered_count = std::min(sent_packets_.size(), feedback.arrival_times.size());
  std::for_each_n(sent_packets_.begin(), covered_count, [](const SentPacket& sent) {
    if (sent.packet) sent.packet->prefetch_state();
  });
  for (const std::optional<Duration>& arrival_time : feedback.arrival_times) {
    const uint16_t age = next_sequence_ - sequence++;
    if (age > sent_packets_.size() && arrival_time && now >= copy_end_time_)
      loss_.add_late_arrival(now, next_sequence_ - age);
    if (age == 0 || age > sent_packets_.size()) continue;
    // The feedback on any older packets was lost.
    while (sent_packets_.size() > age) sent_packets_.pop_front();
    SentPacket& sent = sent_packets_.front();
    const bool is_lost = !arrival_time;
    gate_.add_packet(now, {sent.send_time.time_since_epoch(), arrival_time, sent.size});
    delay = now - sent.send_time;
    // The browser discards what overtakes the last flight of DTLS.
    if (!is_lost || sent.send_time >= first_feedback_time_)
      loss_.add_result(now, next_sequence_ - age, is_lost, sent.ssrc);
    if (SharedPacket& packet = sent.packet; packet && packet->is_shared()) {
      packet->status = is_lost ? OutgoingPacket::Status::kLost : OutgoingPacket::Status::kArrived;
      // The stream releases it next.
      packet->prefetch_reference_count();
      if (is_lost) lost_packets.push_back(std::move(packet));
    }
    sent_packets_.pop_front();
  }
  update_loss_level();
  if (delay) update_rate(now, *delay);
  return lost_packets;
}

void Downlink::handle_report(TimePoint now, LossCount loss) {
  loss_.add_totals(loss);
  update_loss_level();
  report_estimator_.handle_report(now, loss);
  update_pacing_rate(now);
}

void Downlink::handle_nack(TimePoint now, uint64_t packet_count) {
  report_estimator_.handle_report(now, {packet_count, 1});
  update_pacing_rate(now);
}

void Downlink::handle_receiver_estimate(TimePoint now, double bits_per_second) {
  report_estimator_.handle_receiver_estimate(now, bits_per_second);
  update_pacing_rate(now);
}

void Downlink::update_rate(TimePoint now, Duration feedback_delay) {
  // A minimum that rises slowly, because a sample includes queues and the wait for the feedback.
  const Duration previous = round_trip_time_.value_or(feedback_delay);
  round_trip_time_ = std::min(feedback_delay, previous + (feedback_delay - previous) / 256);
  if (!gate_.update_rate(now, *round_trip_time_)) return;
  if (const auto probe = controller_.poll_probe_request()) {
    probe_bits_per_second_ = probe->bits_per_second;
    probe_end_time_ = now + probe->duration;
    // Audio is not paced. If it exceeds the rate, its debt would hold back the probe.
    pacer_.reset();
  }
  update_pacing_rate(now);
}

void Downlink::update_pacing_rate(TimePoint now) {
  const std::optional<double> rate = rate_ =
      has_feedback() ? controller_.get_rate() : report_estimator_.get_rate();
  if (now >= probe_end_time_ || !rate) {
    probe_bits_per_second_ = 0;
    probe_end_time_ = kNever;
  }
  if (!rate) {
    pacer_ = redundancy_budget_ = std::nullopt;
    return;
  }
  const auto set_rate = [&](auto& bucket, double bits_per_second, Duration burst_duration) {
    const double burst_size = bits_per_second / 8 * to_seconds(burst_duration);
    if (!bucket) bucket.emplace(bits_per_second / 8, burst_size);
    bucket->set_rate(now, bits_per_second / 8, burst_size);
  };
  set_rate(pacer_, std::max(*rate * congestion::kPacingRatio, probe_bits_per_second_),
           kBurstDuration);
  set_rate(redundancy_budget_, *rate * kRedundancyRatio, kRedundancyBurstDuration);
}

void Downlink::handle_timeout(TimePoint now) {
  if (now >= probe_end_time_) update_pacing_rate(now);
  if (now >= duplicate_time_) {
    for (; !duplicates_.empty() && now >= duplicates_.front().first; duplicates_.pop_front()) {
      stage_packet(now, std::move(duplicates_.front().second), /*is_video=*/false);
    }
    duplicate_time_ = duplicates_.empty() ? kNever : duplicates_.front().first;
  }
  if (is_pacing()) release_paced_packets(now);
  if (now >= flush_time_) flush_packets(now);
}

void Downlink::release_paced_packets(TimePoint now) {
  const auto can_send = [&] { return !pacer_ || pacer_->get_tokens(now) >= 0; };
  for (auto& queue : queues_) {
    for (; !queue.empty() && can_send(); queue.pop_front()) {
      queued_bytes_ -= queue.front()->get_size();
      stage_packet(now, std::move(queue.front()), /*is_video=*/true);
    }
  }
  while (probe_end_time_ != kNever && can_send()) {
    if (SharedPacket padding = create_padding_()) {
      stage_packet(now, std::move(padding), /*is_video=*/true);
    } else {
      probe_end_time_ = now;
      update_pacing_rate(now);
    }
  }
}

TimePoint Downlink::get_next_deadline() const {
  const TimePoint deadline = std::min(flush_time_, duplicate_time_);
  if (!is_pacing()) return deadline;
  if (!pacer_) return {};
  return std::min(deadline, pacer_->get_available_time(0));
}

void Downlink::update_loss_level() {
  const double loss_ratio = loss_.get_recent_ratio();
  loss_level_ = loss_ratio < kHighLossRatio ? LossLevel::kLow : LossLevel::kHigh;
  if (loss_ratio < kLowLossRatio) loss_level_ = LossLevel::kNone;
}

bool Downlink::try_add_redundancy(TimePoint now, size_t size, Priority priority) {
  if (!redundancy_budget_) return true;
  // Video leaves as much for audio as it takes.
  const double reserve = priority == Priority::kAudio ? 0 : size;
  return redundancy_budget_->get_tokens(now) >= size + reserve &&
         redundancy_budget_->try_consume(now, size);
}

bool Downlink::try_add_duplicate(TimePoint now, const OutgoingPacket& packet, Priority priority) {
  return try_add_redundancy(now, packet.get_size() + kPacketOverhead, priority);
}

void Downlink::flush_packets(TimePoint now) {
  flush_time_ = kNever;
  for (const SharedPacket& packet : staged_video_) packet->prefetch_header();
  for (const SharedPacket& packet : staged_small_packets_) packet->prefetch_header();
  BatchPlanner::Plan plan;
  if (rate_) {
    // On a limited link, audio must not queue behind video, and padding would displace media.
    for (const SharedPacket& packet : staged_small_packets_) plan.push_back({packet.get()});
    for (const SharedPacket& packet : staged_video_) plan.push_back({packet.get()});
  } else {
    plan = planner_.plan_batches(staged_video_, staged_small_packets_);
  }
  for (const PaddedPacket& entry : plan) record_transmission(now, entry);
  sink_(plan);
  staged_video_.clear();
  staged_small_packets_.clear();
}

void Downlink::record_transmission(TimePoint now, const PaddedPacket& entry) {
  OutgoingPacket& packet = *entry.packet;
  packet.send_time = now;
  if (packet.duplicate) {
    duplicates_.emplace_back(now + kDuplicateDelay, packet.duplicate);
    duplicate_time_ = duplicates_.front().first;
  }
  if (packet.get_form() == OutgoingPacket::Form::kSrtp) copy_end_time_ = now + kMaxCopyReportDelay;
  const uint32_t size = packet.get_size() + entry.padding_size + kPacketOverhead;
  if (!has_feedback()) report_estimator_.add_sent_bytes(now, size);
  if (!packet.has_transport_sequence()) return;
  ++sent_count_;
  packet.set_transport_sequence(next_sequence_++);
  // Only a stream's history shares a packet that needs its feedback.
  sent_packets_.push_back({now, packet.is_shared() ? &packet : nullptr, packet.ssrc, size});
  if (sent_packets_.size() > kMaxUnreportedCount) sent_packets_.pop_front();
}

}  // namespace listcast::webrtc
