#include "client/receive/reorder_buffer.h"

#include <algorithm>

namespace listcast::client {
namespace {

// A sender announces one range per resumption, and a range lasts only for one reorder wait.
constexpr size_t kMaxSkippedRangeCount = 32;

}  // namespace

void ReorderBuffer::add_skipped_range(SequenceRange range) {
  if (range.is_empty() || range.end <= next_sequence_) return;
  if (skipped_ranges_.size() >= kMaxSkippedRangeCount) return;
  if (std::ranges::find(skipped_ranges_, range) != skipped_ranges_.end()) return;
  skipped_ranges_.insert(
      std::ranges::upper_bound(skipped_ranges_, range.begin, {}, &SequenceRange::begin), range);
}

bool ReorderBuffer::insert_packet(const PacketHeader& header, ByteView payload, Deadlines deadlines,
                                  Output& output) {
  if (header.sequence < next_sequence_) return false;
  if (header.sequence == next_sequence_ && held_packets_.empty()) {
    ++next_sequence_;
    successor_time_ = deadlines.successor_time;
    output.deliver_packet(header.sequence, header.flags, payload);
    return true;
  }
  const auto position =
      std::ranges::lower_bound(held_packets_, header.sequence, {}, &HeldPacket::sequence);
  if (position != held_packets_.end() && position->sequence == header.sequence) return false;
  held_packets_.insert(position,
                       {header.sequence, header.flags, deadlines, link::Payload(payload)});
  release_packets(held_packets_.size() > kMaxHeldPacketCount ? 1 : 0, output);
  return true;
}

void ReorderBuffer::handle_timeout(TimePoint now, Output& output) {
  while (now >= next_deadline_) release_packets(1, output);
}

void ReorderBuffer::release_packets(size_t forced_count, Output& output) {
  size_t index = 0;
  for (; index < held_packets_.size(); ++index) {
    const HeldPacket& packet = held_packets_[index];
    if (index >= forced_count && !is_skipped_until(packet.sequence)) break;
    report_gaps_until(packet.sequence, output);
    ++next_sequence_;
    successor_time_ = packet.deadlines.successor_time;
    output.deliver_packet(packet.sequence, packet.flags, packet.payload.get_bytes());
  }
  held_packets_.erase(held_packets_.begin(), held_packets_.begin() + index);
  std::erase_if(skipped_ranges_, [&](const auto& range) { return range.end <= next_sequence_; });
  next_deadline_ = kNever;
  for (const HeldPacket& packet : held_packets_) {
    next_deadline_ = std::min(next_deadline_, packet.deadlines.release_time);
  }
  next_deadline_ = std::max(next_deadline_, successor_time_);
}

bool ReorderBuffer::is_skipped_until(uint64_t sequence) const {
  uint64_t position = next_sequence_;
  for (const SequenceRange& range : skipped_ranges_) {
    if (range.begin <= position) position = std::max(position, range.end);
  }
  return position >= sequence;
}

void ReorderBuffer::report_gaps_until(uint64_t sequence, Output& output) {
  const auto report_until = [&](uint64_t end, GapReason reason) {
    const SequenceRange gap{next_sequence_, std::min(end, sequence)};
    if (gap.is_empty()) return;
    next_sequence_ = gap.end;
    output.report_gap(gap, reason);
  };
  for (const SequenceRange& range : skipped_ranges_) {
    report_until(range.begin, GapReason::kLost);
    report_until(range.end, GapReason::kSkipped);
  }
  report_until(sequence, GapReason::kLost);
}

}  // namespace listcast::client
