#include "client/delivery_filter.h"

namespace listcast::client {
namespace {

Peer* find_accepted_peer(const PeerTable& peers, uint32_t sender_id) {
  Peer* peer = peers.find_peer(MemberId{sender_id});
  return peer != nullptr && peer->is_accepted ? peer : nullptr;
}

// Returns null if the packet is filtered.
Peer* find_accepted_sender(const PeerTable& peers, const PacketView& packet) {
  Peer* peer = find_accepted_peer(peers, packet.sender_id);
  const bool is_accepted = peer != nullptr &&
                           packet.sequence >= peer->first_sequences[packet.track_id] &&
                           !peer->restrictions.blocks_packet(packet.kind, packet.track_id);
  return is_accepted ? peer : nullptr;
}

Gap report_gap(Peer& peer, uint8_t track_id, uint64_t end_sequence, GapReason reason,
               ClientStatistics& statistics) {
  const uint64_t first_sequence = std::exchange(peer.unreported_sequences[track_id], end_sequence);
  // Most sequence numbers of an earlier epoch were never used.
  const uint64_t packet_count =
      end_sequence - std::max(first_sequence, get_epoch_start(end_sequence));
  if (reason == GapReason::kLost) statistics.lost_packet_count += packet_count;
  if (reason == GapReason::kSkipped) statistics.skipped_packet_count += packet_count;
  Gap gap = make_gap(to_integer(peer.member.id), track_id, first_sequence, end_sequence, reason);
  gap.sender_identity = peer.member.identity;
  return gap;
}

}  // namespace

std::optional<Event> poll_deliverable_event(EventQueue& events, const PeerTable& peers,
                                            ClientStatistics& statistics) {
  for (; !events.is_empty(); events.remove_front()) {
    if (auto* event = std::get_if<PacketEvent>(&events.get_front())) {
      PacketView& packet = event->packet;
      Peer* peer = find_accepted_sender(peers, packet);
      if (peer == nullptr) {
        ++statistics.filtered_packet_count;
        continue;
      }
      if (peer->unreported_sequences[packet.track_id] < packet.sequence)
        return report_gap(*peer, packet.track_id, packet.sequence, GapReason::kSkipped, statistics);
      peer->unreported_sequences[packet.track_id] = packet.sequence + 1;
      packet.sender_identity = peer->member.identity;
      ++statistics.delivered_packet_count;
      statistics.delivered_payload_bytes += packet.payload.size();
      return events.pop_event();
    }
    if (!std::holds_alternative<Gap>(events.get_front())) return events.pop_event();
    const Gap gap = std::get<Gap>(events.get_front());
    Peer* peer = find_accepted_peer(peers, gap.sender_id);
    if (peer == nullptr) continue;
    if (peer->unreported_sequences[gap.track_id] < gap.first_sequence) {
      return report_gap(*peer, gap.track_id, gap.first_sequence, GapReason::kSkipped, statistics);
    }
    events.pop_event();
    return report_gap(*peer, gap.track_id, gap.next_sequence, gap.reason, statistics);
  }
  return std::nullopt;
}

}  // namespace listcast::client
