#include "client/receive/reorder_buffer.h"

#include <algorithm>

#include "client/common/control_channel.h"

namespace listcast::client {

void ReorderBuffer::add_gap(SequenceRange range, GapReason reason, Output& output) {
  if (range.is_empty() || range.end <= next_sequence_) return;
  // A resumed sender skips all earlier epochs, but does not know what it had sent in them.
  const uint64_t epoch_start = get_epoch_start(range.end);
  if (reason == GapReason::kSkipped && next_sequence_ > 0 && range.begin < epoch_start) {
    add_gap({range.begin, epoch_start}, GapReason::kLost, output);
    return add_gap({epoch_start, range.end}, reason, output);
  }
  std::erase_if(declared_gaps_, [&](const DeclaredGap& gap) {
    if (gap.reason != reason || gap.range.end < range.begin || range.end < gap.range.begin) {
      return false;
    }
    range = {std::min(range.begin, gap.range.begin), std::max(range.end, gap.range.end)};
    return true;
  });
  if (declared_gaps_.size() >= kMaxRepairPacketCount) return;
  const auto position = std::ranges::partition_point(
      declared_gaps_, [&](const DeclaredGap& gap) { return gap.range.begin <= range.begin; });
  declared_gaps_.insert(position, {range, reason});
  release_packets(0, output);
}

bool ReorderBuffer::insert_packet(TimePoint now, const PacketHeader& header, ByteView payload,
                                  Output& output, const Payload& storage) {
  if (header.sequence < next_sequence_) return false;
  if (header.sequence == next_sequence_) {
    ++next_sequence_;
    output.deliver_packet(header, payload, storage);
    if (is_waiting()) release_packets(0, output);
    return true;
  }
  const auto position = std::ranges::partition_point(held_packets_, [&](const HeldPacket& held) {
    return held.header.sequence < header.sequence;
  });
  const bool is_newest = position == held_packets_.end();
  if (!is_newest && position->header.sequence == header.sequence) return false;
  HeldPacket held{header, is_newest ? now : position->arrival_time, payload, storage};
  if (!storage) held.payload = (held.storage = Payload(payload)).get_bytes();
  held_packets_.insert(position, std::move(held));
  release_packets(held_packets_.size() > kMaxRepairPacketCount ? 1 : 0, output);
  return true;
}

uint64_t ReorderBuffer::count_declared_losses() const {
  uint64_t count = 0;
  uint64_t skipped_end = next_sequence_;
  for (const auto& [range, reason] : declared_gaps_) {
    if (reason == GapReason::kSkipped) skipped_end = std::max(skipped_end, range.end);
    // A range that ends an epoch has no known length.
    if (reason != GapReason::kLost || range.begin < get_epoch_start(range.end)) continue;
    count += range.end - std::clamp(skipped_end, range.begin, range.end);
  }
  return count;
}

uint64_t ReorderBuffer::get_first_missing_count() const {
  return held_packets_.front().header.sequence - skip_declared_gaps(next_sequence_);
}

std::vector<SequenceRange> ReorderBuffer::list_missing_ranges() const {
  std::vector<SequenceRange> ranges;
  uint64_t sequence = next_sequence_;
  for (const HeldPacket& packet : held_packets_) {
    while ((sequence = skip_declared_gaps(sequence)) < packet.header.sequence) {
      uint64_t end = packet.header.sequence;
      for (const DeclaredGap& gap : declared_gaps_) {
        if (gap.range.begin > sequence) end = std::min(end, gap.range.begin);
      }
      ranges.push_back({std::exchange(sequence, end), end});
    }
    sequence = packet.header.sequence + 1;
  }
  return ranges;
}

void ReorderBuffer::release_packets(size_t forced_count, Output& output) {
  size_t index = 0;
  for (; index < held_packets_.size(); ++index) {
    const HeldPacket& packet = held_packets_[index];
    if (index >= forced_count && skip_declared_gaps(next_sequence_) < packet.header.sequence) break;
    report_gaps_until(packet.header.sequence, output);
    ++next_sequence_;
    output.deliver_packet(packet.header, packet.payload, packet.storage);
  }
  held_packets_.erase(held_packets_.begin(), held_packets_.begin() + index);
  std::erase_if(declared_gaps_, [&](const auto& gap) { return gap.range.end <= next_sequence_; });
}

uint64_t ReorderBuffer::skip_declared_gaps(uint64_t sequence) const {
  for (const DeclaredGap& gap : declared_gaps_) {
    if (gap.range.begin <= sequence) sequence = std::max(sequence, gap.range.end);
  }
  return sequence;
}

void ReorderBuffer::report_gaps_until(uint64_t sequence, Output& output) {
  const auto report_until = [&](uint64_t end, GapReason reason) {
    const SequenceRange gap{next_sequence_, std::min(end, sequence)};
    if (gap.is_empty()) return;
    next_sequence_ = gap.end;
    output.report_gap(gap, reason);
  };
  report_until(get_epoch_start(sequence),
               next_sequence_ > 0 ? GapReason::kInterrupted : GapReason::kSkipped);
  for (const auto& [range, reason] : declared_gaps_) {
    if (reason != GapReason::kSkipped) continue;
    report_until(range.begin, GapReason::kLost);
    report_until(range.end, GapReason::kSkipped);
  }
  report_until(sequence, GapReason::kLost);
}

}  // namespace listcast::client
