#include "webrtc/downlink.h"

#include <endian.h>

namespace listcast::webrtc {
namespace {

// IPv4, UDP and the SRTP tag.
constexpr size_t kPacketOverhead = 44;
constexpr size_t kMaxUnreportedCount = 8192;
constexpr Duration kMaxBacklog = 500ms;
constexpr Duration kBurstDuration = 2ms;
// Outlasts most bursts of loss, and fits a browser's smallest audio buffer.
constexpr Duration kDuplicateDelay = 10ms;
// What congestion::kFillRatio leaves of the rate.
constexpr double kRedundancyRatio = 1 - congestion::kFillRatio;
constexpr Duration kRedundancyBurstDuration = 500ms;
constexpr double kLowLossRatio = 0.0002;
constexpr double kHighLossRatio = 0.015;

}  // namespace

void Downlink::send_packet(TimePoint now, SharedPacket packet, Priority priority) {
  if (priority == Priority::kAudio || (!pacer_ && queued_bytes_ == 0))
    return transmit_packet(now, packet);
  queued_bytes_ += packet->datagram.size();
  queues_[priority == Priority::kVideo].push_back(std::move(packet));
}

void Downlink::discard_packets(uint32_t ssrc) {
  loss_.remove_stream(ssrc);
  std::erase_if(duplicates_, [&](const auto& entry) { return entry.second->ssrc == ssrc; });
  for (auto& queue : queues_) {
    std::erase_if(queue, [&](const SharedPacket& packet) {
      if (packet->ssrc == ssrc) queued_bytes_ -= packet->datagram.size();
      return packet->ssrc == ssrc;
    });
  }
}

std::vector<SharedPacket> Downlink::handle_feedback(TimePoint now,
                                                    const rtp::TransportFeedback& feedback) {
  std::vector<SharedPacket> lost_packets;
  uint16_t sequence = feedback.base_sequence;
  std::optional<Duration> delay;
  for (const std::optional<Duration>& arrival_time : feedback.arrival_times) {
    const uint16_t age = next_sequence_ - sequence++;
    if (age > sent_packets_.size() && arrival_time) loss_.add_late_arrival(next_sequence_ - age);
    if (age == 0 || age > sent_packets_.size()) continue;
    // The feedback on any older packets was lost.
    sent_packets_.erase(sent_packets_.begin(), sent_packets_.end() - age);
    SentPacket& sent = sent_packets_.front();
    const bool is_lost = !arrival_time;
    sent.feedback.arrival_time = arrival_time;
    controller_.add_packet(now, 0, sent.feedback);
    delay = now.time_since_epoch() - sent.feedback.send_time;
    loss_.add_result(now, next_sequence_ - age, is_lost, sent.ssrc);
    if (SharedPacket packet = sent.packet.lock()) {
      packet->status = is_lost ? OutgoingPacket::Status::kLost : OutgoingPacket::Status::kArrived;
      if (is_lost) lost_packets.push_back(std::move(packet));
    }
    sent_packets_.pop_front();
  }
  if (delay) update_rate(now, *delay);
  return lost_packets;
}

void Downlink::update_rate(TimePoint now, Duration feedback_delay) {
  // A minimum that rises slowly, because a sample includes queues and the wait for the feedback.
  const Duration previous = round_trip_time_.value_or(feedback_delay);
  round_trip_time_ = std::min(feedback_delay, previous + (feedback_delay - previous) / 256);
  if (!controller_.is_update_due(now)) return;
  controller_.update_rate(now, *round_trip_time_);
  if (const auto probe = controller_.poll_probe_request()) {
    probe_bits_per_second_ = probe->bits_per_second;
    probe_end_time_ = now + probe->duration;
  }
  update_pacing_rate(now);
}

void Downlink::update_pacing_rate(TimePoint now) {
  const std::optional<double> rate = controller_.get_rate();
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
  for (; !duplicates_.empty() && now >= duplicates_.front().first; duplicates_.pop_front()) {
    transmit_packet(now, duplicates_.front().second);
  }
  const auto can_send = [&] { return !pacer_ || pacer_->get_tokens(now) >= 0; };
  for (auto& queue : queues_) {
    for (; !queue.empty() && can_send(); queue.pop_front()) {
      queued_bytes_ -= queue.front()->datagram.size();
      transmit_packet(now, queue.front());
    }
  }
  while (probe_end_time_ != kNever && can_send()) {
    if (const SharedPacket padding = create_padding_()) {
      transmit_packet(now, padding);
    } else {
      probe_end_time_ = now;
      update_pacing_rate(now);
    }
  }
}

TimePoint Downlink::get_next_deadline() const {
  const TimePoint duplicate_time = duplicates_.empty() ? kNever : duplicates_.front().first;
  if (queued_bytes_ == 0 && probe_end_time_ == kNever) return duplicate_time;
  return pacer_ ? std::min(duplicate_time, pacer_->get_available_time(0)) : TimePoint{};
}

bool Downlink::is_overloaded() const {
  const std::optional<double> rate = controller_.get_rate();
  return is_shedding_ || (rate && 8.0 * queued_bytes_ > *rate * to_seconds(kMaxBacklog));
}

Downlink::LossLevel Downlink::get_loss_level() const {
  const double loss_ratio = loss_.get_recent_ratio();
  if (loss_ratio < kLowLossRatio) return LossLevel::kNone;
  return loss_ratio < kHighLossRatio ? LossLevel::kLow : LossLevel::kHigh;
}

bool Downlink::try_add_redundancy(TimePoint now, size_t size, Priority priority) {
  if (!redundancy_budget_) return true;
  // Video leaves as much for audio as it takes.
  const double reserve = priority == Priority::kAudio ? 0 : size;
  return redundancy_budget_->get_tokens(now) >= size + reserve &&
         redundancy_budget_->try_consume(now, size);
}

bool Downlink::try_add_duplicate(TimePoint now, const OutgoingPacket& packet, Priority priority) {
  return try_add_redundancy(now, packet.datagram.size() + kPacketOverhead, priority);
}

void Downlink::transmit_packet(TimePoint now, const SharedPacket& packet) {
  const uint32_t size = packet->datagram.size() + kPacketOverhead;
  if (packet->has_transport_sequence) {
    ++sent_count_;
    // The extension starts at byte 12, and its first value after a header of 1 or 2 bytes.
    ByteWriter(MutableBytes(packet->datagram).subspan(packet->datagram[12] == 0xbe ? 17 : 18))
        .write(htobe16(next_sequence_++));
    sent_packets_.push_back({{now.time_since_epoch(), {}, size}, packet, packet->ssrc});
    if (sent_packets_.size() > kMaxUnreportedCount) sent_packets_.pop_front();
  }
  if (pacer_) pacer_->consume(now, size);
  packet->send_time = now;
  sink_(packet->datagram);
  if (packet->duplicate) duplicates_.emplace_back(now + kDuplicateDelay, packet->duplicate);
}

}  // namespace listcast::webrtc
