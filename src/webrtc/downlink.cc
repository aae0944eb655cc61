#include "webrtc/downlink.h"

#include <endian.h>

namespace listcast::webrtc {
namespace {

// IPv4, UDP and the SRTP tag.
constexpr size_t kPacketOverhead = 44;
constexpr size_t kTransportSequenceOffset = 17;
constexpr size_t kMaxUnreportedCount = 8192;
constexpr Duration kMaxBacklog = 500ms;
constexpr Duration kBurstDuration = 2ms;

}  // namespace

void Downlink::send_packet(TimePoint now, SharedPacket packet, Priority priority) {
  if (priority == Priority::kAudio || (!pacer_ && queued_bytes_ == 0))
    return transmit_packet(now, *packet);
  queued_bytes_ += packet->datagram.size();
  queues_[priority == Priority::kVideo].push_back(std::move(packet));
}

void Downlink::discard_packets(uint32_t ssrc) {
  for (auto& queue : queues_) {
    std::erase_if(queue, [&](const SharedPacket& packet) {
      if (packet->ssrc == ssrc) queued_bytes_ -= packet->datagram.size();
      return packet->ssrc == ssrc;
    });
  }
}

void Downlink::handle_feedback(TimePoint now, const rtp::TransportFeedback& feedback) {
  uint16_t sequence = feedback.base_sequence;
  std::optional<Duration> delay;
  for (const std::optional<Duration>& arrival_time : feedback.arrival_times) {
    const uint16_t age = next_sequence_ - sequence++;
    if (age == 0 || age > sent_packets_.size()) continue;
    // The feedback on any older packets was lost.
    sent_packets_.erase(sent_packets_.begin(), sent_packets_.end() - age);
    congestion::PacketFeedback& packet = sent_packets_.front();
    packet.arrival_time = arrival_time;
    controller_.add_packet(now, 0, packet);
    delay = now.time_since_epoch() - packet.send_time;
    ++loss_.packet_count;
    loss_.lost_count += !arrival_time;
    sent_packets_.pop_front();
  }
  if (!delay) return;
  // A minimum that rises slowly, because a sample includes queues and the wait for the feedback.
  const Duration previous = round_trip_time_.value_or(*delay);
  round_trip_time_ = std::min(*delay, previous + (*delay - previous) / 256);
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
  if (!rate) return pacer_.reset();
  const double bytes_per_second =
      std::max(*rate * congestion::kPacingRatio, probe_bits_per_second_) / 8;
  const double burst_size = bytes_per_second * to_seconds(kBurstDuration);
  if (!pacer_) pacer_.emplace(bytes_per_second, burst_size);
  pacer_->set_rate(now, bytes_per_second, burst_size);
}

void Downlink::handle_timeout(TimePoint now) {
  if (now >= probe_end_time_) update_pacing_rate(now);
  const auto can_send = [&] { return !pacer_ || pacer_->get_tokens(now) >= 0; };
  for (auto& queue : queues_) {
    for (; !queue.empty() && can_send(); queue.pop_front()) {
      queued_bytes_ -= queue.front()->datagram.size();
      transmit_packet(now, *queue.front());
    }
  }
  while (probe_end_time_ != kNever && can_send()) {
    if (const SharedPacket padding = create_padding_()) {
      transmit_packet(now, *padding);
    } else {
      probe_end_time_ = now;
      update_pacing_rate(now);
    }
  }
}

TimePoint Downlink::get_next_deadline() const {
  if (queued_bytes_ == 0 && probe_end_time_ == kNever) return kNever;
  return pacer_ ? pacer_->get_available_time(0) : TimePoint{};
}

bool Downlink::is_overloaded() const {
  const std::optional<double> rate = controller_.get_rate();
  return rate && 8.0 * queued_bytes_ > *rate * to_seconds(kMaxBacklog);
}

void Downlink::transmit_packet(TimePoint now, OutgoingPacket& packet) {
  const uint32_t size = packet.datagram.size() + kPacketOverhead;
  if (packet.has_transport_sequence) {
    ByteWriter(MutableBytes(packet.datagram).subspan(kTransportSequenceOffset))
        .write(htobe16(next_sequence_++));
    sent_packets_.push_back({now.time_since_epoch(), {}, size});
    if (sent_packets_.size() > kMaxUnreportedCount) sent_packets_.pop_front();
  }
  if (pacer_) pacer_->consume(now, size);
  packet.send_time = now;
  sink_(packet.datagram);
}

}  // namespace listcast::webrtc
