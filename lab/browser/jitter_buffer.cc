#include "lab/browser/jitter_buffer.h"

#include <utility>

#include "rtp/byte_order.h"
#include "rtp/red.h"

namespace listcast::browser {
namespace {

// Chromium's limit of the packets that it requests. A larger step is not repaired.
constexpr int kMaxMissingCount = 1000;
// Beyond the round trip, the time that the sender has for a retransmission.
constexpr Duration kRetransmissionMargin = 20ms;
constexpr Duration kKeyframeRequestInterval = 300ms;

}  // namespace

void JitterBuffer::handle_packet(TimePoint now, rtp::Packet packet) {
  if (packet.ssrc != ssrc_) {
    ByteReader reader(packet.payload);
    const uint16_t original_sequence = rtp::read_big_endian_16(reader);
    // A bandwidth probe has only padding.
    if (packet.payload_type == format_.rtx_payload_type && reader.is_valid() && first_sequence_) {
      add_payload(now, original_sequence, reader.read_remainder());
    }
    return;
  }
  ++received_count_;
  if (!first_sequence_) first_sequence_ = next_sequence_ = packet.sequence;
  if (packet.payload_type != format_.red_payload_type || packet.payload.empty()) {
    return add_payload(now, packet.sequence, packet.payload);
  }
  for (const rtp::Packet& block : rtp::split_red_packet(packet)) {
    add_payload(now, block.sequence, block.payload);
  }
}

void JitterBuffer::add_payload(TimePoint now, uint16_t sequence, ByteView payload) {
  const int distance = static_cast<int16_t>(sequence - next_sequence_);
  if (distance < 0) return;
  const int64_t position = next_sequence_ + distance;
  if (distance > kMaxMissingCount) {
    for (auto& [missing_sequence, slot] : slots_) slot.expiry_time = now;
    release_slots(now);
    is_decodable_ &= position == next_sequence_;
    if (position < next_sequence_) return;
    next_sequence_ = position;
  }
  if (position == next_sequence_ && slots_.empty()) return release_payload(now, payload);
  for (int64_t missing = next_sequence_ + std::ssize(slots_); missing < position; ++missing) {
    slots_[missing] = {{}, now + (is_video() ? kVideoTimeout : kAudioTimeout), now};
    if (is_video()) retransmission_request_time_ = now;
  }
  Slot& slot = slots_[position];
  if (!slot.payload) slot.payload.emplace(payload.begin(), payload.end());
  release_slots(now);
}

void JitterBuffer::release_slots(TimePoint now) {
  for (; !slots_.empty(); slots_.erase(slots_.begin())) {
    const Slot& slot = slots_.begin()->second;
    if (slot.payload) {
      release_payload(now, *slot.payload);
      continue;
    }
    if (now < slot.expiry_time) return;
    ++next_sequence_;
    is_decodable_ = false;
  }
  retransmission_request_time_ = kNever;
}

void JitterBuffer::release_payload(TimePoint now, ByteView payload) {
  const auto sequence = static_cast<uint16_t>(next_sequence_++);
  if (payload.empty()) return;
  const ReceivedPacket packet =
      depacketize_media({.sequence = sequence, .ssrc = ssrc_, .payload = payload}, is_video());
  is_decodable_ |= packet.is_start_of_keyframe || !is_video();
  keyframe_request_time_ = is_decodable_ ? kNever : std::max(now, earliest_keyframe_request_time_);
  sink_(packet);
}

void JitterBuffer::handle_sender_report(TimePoint now, const rtp::SenderReport& report) {
  sender_report_id_ = report.ntp_time >> 16;
  sender_report_time_ = now;
}

void JitterBuffer::handle_timeout(TimePoint now, Duration round_trip_time,
                                  rtp::RtcpWriter& writer) {
  release_slots(now);
  if (now >= retransmission_request_time_) {
    retransmission_request_time_ = kNever;
    std::vector<uint16_t> sequences;
    for (auto& [sequence, slot] : slots_) {
      if (slot.payload) continue;
      if (now >= slot.request_time) {
        sequences.push_back(sequence);
        slot.request_time = now + round_trip_time + kRetransmissionMargin;
      }
      retransmission_request_time_ = std::min(retransmission_request_time_, slot.request_time);
    }
    if (!sequences.empty()) writer.add_nack(ssrc_, sequences);
  }
  if (now < keyframe_request_time_) return;
  keyframe_request_time_ = kNever;
  earliest_keyframe_request_time_ = now + round_trip_time + kKeyframeRequestInterval;
  writer.add_picture_loss(ssrc_);
}

TimePoint JitterBuffer::get_next_deadline() const {
  return std::min({retransmission_request_time_, keyframe_request_time_,
                   slots_.empty() ? kNever : slots_.begin()->second.expiry_time});
}

// RFC 3550, appendix A.3.
std::optional<rtp::ReceptionReport> JitterBuffer::take_reception_report(TimePoint now) {
  if (!first_sequence_) return {};
  const int64_t end_sequence = next_sequence_ + std::ssize(slots_);
  const int64_t expected_count = end_sequence - *first_sequence_;
  const int64_t recent_count =
      expected_count - std::exchange(reported_expected_count_, expected_count);
  const int64_t recent_lost_count =
      recent_count - (received_count_ - std::exchange(reported_received_count_, received_count_));
  if (recent_count == 0) return {};
  const Duration delay = sender_report_id_ != 0 ? now - sender_report_time_ : 0ns;
  return rtp::ReceptionReport{
      .ssrc = ssrc_,
      .loss_fraction =
          static_cast<uint8_t>(std::clamp<int64_t>(256 * recent_lost_count / recent_count, 0, 255)),
      .lost_count = static_cast<uint32_t>(std::max<int64_t>(expected_count - received_count_, 0)),
      .highest_sequence = static_cast<uint32_t>(end_sequence - 1),
      .sender_report_id = sender_report_id_,
      .sender_report_delay = static_cast<uint32_t>(to_seconds(delay) * 65536)};
}

}  // namespace listcast::browser
