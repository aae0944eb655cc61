#include "rtp/source_sequencer.h"

#include <algorithm>
#include <utility>

#include "rtp/codec.h"

namespace listcast::rtp {

SourceSequencer::HeldPacket::HeldPacket(TimePoint now, const Packet& original)
    : arrival_time(now),
      datagram(encode_packet(original)),
      packet(parse_packet(datagram, original.ssrc).value()) {}

void SourceSequencer::add_packet(TimePoint now, const Packet& packet, bool may_repeat_numbers) {
  if (!source_) {
    if (!packet.payload.empty()) start_source(now, packet);
    return;
  }
  const auto distance = static_cast<int16_t>(packet.sequence - source_->next_sequence);
  const bool is_near = packet.ssrc == source_->ssrc && std::abs(distance) < kMaxSequenceStep;
  const int64_t age = static_cast<int32_t>(source_->timestamp - packet.timestamp);
  if (may_repeat_numbers && is_near && !packet.payload.empty() &&
      is_restart_ahead(now, packet, distance, age))
    return start_source(now, packet);
  if (is_near && distance >= 0) {
    competing_packet_count_ += std::ranges::count_if(
        candidate_packets_,
        [&](const HeldPacket& held) { return held.packet.ssrc != packet.ssrc; });
    candidate_packets_.clear();
    repeated_packets_.clear();
    source_->arrival_time = now;
    if (!packet.payload.empty()) {
      source_->timestamp = packet.timestamp;
      source_->payload_type = packet.payload_type;
    }
    if (may_repeat_numbers) {
      source_->timestamps.emplace(source_->next_sequence + distance, packet.timestamp);
      if (std::ssize(source_->timestamps) > kMaxSequenceStep)
        source_->timestamps.erase(source_->timestamps.begin());
    }
    if (distance == 0) {
      ++source_->next_sequence;
      sink_(now, packet, false);
    } else {
      reordered_packets_.try_emplace(source_->next_sequence + distance, now, packet);
    }
    return release_packets(now, reordered_packets_.size() > kMaxHeldPacketCount ? 1 : 0);
  }
  // Most encoders that restart with the same SSRC have a new timestamp base. A late packet has not.
  const bool is_late = is_near && std::abs(age) < to_seconds(kMaxTimestampError) * clock_rate_;
  if (packet.payload.empty()) return;
  if (is_late) {
    if (may_repeat_numbers) add_repeated_packet(now, packet);
    return;
  }
  if (candidate_packets_.size() < kMaxHeldPacketCount) candidate_packets_.emplace_back(now, packet);
}

void SourceSequencer::handle_timeout(TimePoint now) {
  while (now >= get_reorder_deadline()) release_packets(now, 1);
  if (now >= get_replacement_deadline()) replace_source(std::exchange(candidate_packets_, {}));
}

TimePoint SourceSequencer::get_next_deadline() const {
  return std::min(get_reorder_deadline(), get_replacement_deadline());
}

// Lost packets cannot take the timestamp back. A B-frame can, but no encoder starts with one.
// A DTMF event can too, but has another payload type.
bool SourceSequencer::is_restart_ahead(TimePoint now, const Packet& packet, int distance,
                                       int64_t age) const {
  if (distance < 0 || age <= 0 || !reordered_packets_.empty()) return false;
  if (packet.payload_type != source_->payload_type) return false;
  if (may_have_b_frames_ && classify_h264_payload(packet.payload) != FrameType::kKeyframe)
    return false;
  return now >= source_->arrival_time + kSourceTimeout ||
         age > to_seconds(kSourceTimeout) * clock_rate_;
}

void SourceSequencer::start_source(TimePoint now, const Packet& packet) {
  candidate_packets_.clear();
  repeated_packets_.clear();
  source_ = {packet.ssrc, packet.sequence + 1, packet.timestamp,
             now,         packet.sequence,     packet.payload_type};
  sink_(now, packet, true);
}

void SourceSequencer::add_repeated_packet(TimePoint now, const Packet& packet) {
  if (!repeated_packets_.empty()) {
    const uint16_t step = packet.sequence - repeated_packets_.back().packet.sequence;
    if (step == 0) return;
    if (step != 1) repeated_packets_.clear();
  }
  const int64_t sequence =
      source_->next_sequence + static_cast<int16_t>(packet.sequence - source_->next_sequence);
  const auto original = source_->timestamps.find(sequence);
  const bool is_different =
      original != source_->timestamps.end() && original->second != packet.timestamp;
  if (repeated_packets_.empty() && sequence > source_->first_sequence && !is_different) return;
  repeated_packets_.emplace_back(now, packet);
  const bool is_restart = packet.timestamp != repeated_packets_.front().packet.timestamp &&
                          now >= source_->arrival_time + kSourceTimeout;
  if (is_restart || repeated_packets_.size() == kMaxHeldPacketCount)
    replace_source(std::exchange(repeated_packets_, {}));
}

void SourceSequencer::replace_source(const std::vector<HeldPacket>& packets) {
  release_packets(source_->arrival_time, reordered_packets_.size());
  source_.reset();
  candidate_packets_.clear();
  repeated_packets_.clear();
  for (const HeldPacket& held : packets) add_packet(held.arrival_time, held.packet);
}

void SourceSequencer::release_packets(TimePoint now, size_t forced_count) {
  for (size_t index = 0; !reordered_packets_.empty(); ++index) {
    const auto first = reordered_packets_.begin();
    if (index >= forced_count && first->first != source_->next_sequence) return;
    skipped_packet_count_ += first->first - source_->next_sequence;
    source_->next_sequence = first->first + 1;
    sink_(now, first->second.packet, false);
    reordered_packets_.erase(first);
  }
}

TimePoint SourceSequencer::get_reorder_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [sequence, held] : reordered_packets_) {
    deadline = std::min(deadline, held.arrival_time + reorder_timeout_);
  }
  return deadline;
}

TimePoint SourceSequencer::get_replacement_deadline() const {
  return candidate_packets_.empty() ? kNever : source_->arrival_time + kSourceTimeout;
}

}  // namespace listcast::rtp
