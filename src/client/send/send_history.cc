#include "client/send/send_history.h"

#include <algorithm>

namespace listcast::client {
namespace {

// After a burst of two whole histories, receivers can add at most this share to a track's packets.
constexpr double kMaxRepairRatio = 0.25;

}  // namespace

void SendHistory::add_packet(TimePoint now, const OutgoingPacket& packet) {
  expire_entries(now);
  entries_.push_back({packet, now});
  repair_count_ = std::max(0.0, repair_count_ - kMaxRepairRatio);
}

void SendHistory::remove_receivers(PeerMask receivers) {
  for (Entry& entry : entries_) entry.packet.receivers &= ~receivers;
}

void SendHistory::replay_packets(TimePoint now, TimePoint since, PeerMask receivers,
                                 Sink send_packet) {
  expire_entries(now);
  auto entry = std::ranges::lower_bound(entries_, since, {}, &Entry::send_time);
  for (; entry != entries_.end(); ++entry) resend_entry(now, *entry, receivers, send_packet);
}

uint64_t SendHistory::repair_range(TimePoint now, SequenceRange range, PeerMask receiver,
                                   Duration round_trip_time, Sink send_packet) {
  expire_entries(now);
  uint64_t unavailable_end = range.begin;
  for (auto entry = find_entry(range.begin);
       entry != entries_.end() && entry->packet.sequence < range.end; ++entry) {
    if ((entry->packet.receivers & receiver) == 0) continue;
    if (now - entry->resend_time >= round_trip_time) entry->resent_receivers = 0;
    if ((entry->resent_receivers & receiver) == 0) {
      if (repair_count_ >= 2 * entries_.size()) break;
      ++repair_count_;
      // What two receivers lack was probably lost before the list was split.
      resend_entry(now, *entry, entry->resent_receivers != 0 ? ~entry->resent_receivers : receiver,
                   send_packet);
    }
    if (entry->packet.sequence > range.begin) unavailable_end = entry->packet.sequence;
    range.begin = entry->packet.sequence + 1;
  }
  return range.is_empty() ? unavailable_end : range.end;
}

const OutgoingPacket* SendHistory::find_packet(TimePoint now, uint64_t sequence,
                                               PeerMask receiver) {
  expire_entries(now);
  const auto entry = find_entry(sequence);
  const bool is_kept = entry != entries_.end() && entry->packet.sequence == sequence;
  return is_kept && (entry->packet.receivers & receiver) != 0 ? &entry->packet : nullptr;
}

void SendHistory::expire_entries(TimePoint now) {
  while (!entries_.empty() && (now - entries_.front().send_time > kMaxRepairDuration ||
                               entries_.size() > kMaxRepairPacketCount)) {
    entries_.pop_front();
  }
  if (entries_.empty()) repair_count_ = 0;
}

std::deque<SendHistory::Entry>::iterator SendHistory::find_entry(uint64_t sequence) {
  return std::partition_point(entries_.begin(), entries_.end(),
                              [&](const Entry& entry) { return entry.packet.sequence < sequence; });
}

void SendHistory::resend_entry(TimePoint now, Entry& entry, PeerMask receivers, Sink send_packet) {
  OutgoingPacket packet = entry.packet;
  packet.receivers &= receivers;
  if (packet.receivers == 0) return;
  entry.resent_receivers |= packet.receivers;
  entry.resend_time = now;
  packet.is_resent = true;
  send_packet(packet);
}

}  // namespace listcast::client
