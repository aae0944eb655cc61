// How a core passes slots, datagrams and media to the other cores of its relay.
#include "relay/relay_core.h"

namespace listcast::relay {

void RelayCore::transfer_slots(TimePoint now, const SlotSet& slots, RelayCore& target) {
  const auto is_moved = [&](CallId call) { return slots[topology::get_call_slot(call)]; };
  attachments_.transfer_slots(now, slots, target.attachments_);
  neighbors_.transfer_slots(now, slots, target.neighbors_);
  telemetry_.transfer_calls(is_moved, target.telemetry_);
  group_->set_owner(slots, target.index_);

  // What waits for a link stays, because it may share its payloads with this core's sessions.
  for (PacketRun& run : scheduler_.take_items(
           [&](const PacketRun& waiting) { return is_moved(waiting.header.call); })) {
    target.schedule_run(now, std::move(run));
  }
  // The waiting video has just lost competitors. Each shed stream would need a keyframe.
  scheduler_.await_relief(now);
  scheduler_.invalidate_cutoff();
  if (!target.has_live_tracks(now)) target.hold_policy_ = hold_policy_;
  target.start_time_ = std::min(target.start_time_, start_time_);
  target.last_media_time_ = std::max(target.last_media_time_, last_media_time_);
  target.last_track_packet_time_ =
      std::max(target.last_track_packet_time_, last_track_packet_time_);
}

// The kernel steers by slot. It misses those datagrams that wait in the socket while their slot
// moves, and those that UDP GRO appends to a batch of another slot.
void RelayCore::dispatch_batches(TimePoint now, std::span<const ReceivedBatch> batches,
                                 link::Endpoint& endpoint) {
  const auto find_owner = [&](ByteView datagram) {
    return datagram.size() > link::kSlotOffset ? group_->get_owner(datagram[link::kSlotOffset])
                                               : index_;
  };
  const auto is_owned = [&](const ReceivedBatch& batch) {
    bool owns_all = true;
    split_datagram_batch(batch.bytes, batch.datagram_size,
                         [&](ByteView datagram) { owns_all &= find_owner(datagram) == index_; });
    return owns_all;
  };
  if (group_->get_core_count() == 1 || std::ranges::all_of(batches, is_owned)) {
    return endpoint.handle_batches(now, batches);
  }
  const bool is_from_peer = &endpoint == &neighbors_.get_endpoint();
  for (const ReceivedBatch& batch : batches) {
    split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
      if (const size_t owner = find_owner(datagram); owner == index_) {
        endpoint.handle_datagram(now, batch.source, datagram, batch.read_delay);
      } else if (!group_->post_message(
                     owner, MisdirectedDatagram{is_from_peer, batch.source, Payload(datagram),
                                                now - batch.read_delay})) {
        telemetry_.count_dropped(is_from_peer ? telemetry::DropReason::kPeerSocketOverflow
                                              : telemetry::DropReason::kClientSocketOverflow);
      }
    });
  }
}

void RelayCore::handle_messages(TimePoint now) {
  if (!group_->has_messages(index_)) return;
  group_->take_messages(index_, messages_);
  for (CoreMessage& message : messages_) {
    if (const auto* media = std::get_if<InboundMedia>(&message)) {
      neighbors_.dispatch_media(now, media->arrival_time, media->neighbor,
                                media->record.get_bytes());
    } else if (auto* misdirected = std::get_if<MisdirectedDatagram>(&message)) {
      telemetry_.note_misdirected_datagram(now - misdirected->arrival_time);
      const MutableBytes datagram = misdirected->datagram.get_mutable_bytes();
      dispatch_batches(
          now,
          {{{misdirected->source,
             datagram,
             datagram.size(),
             {},
             std::max(now - misdirected->arrival_time, 0ns)}}},
          misdirected->is_from_peer ? neighbors_.get_endpoint() : attachments_.get_endpoint());
    } else {
      neighbors_.handle_message(now, message);
    }
  }
  messages_.clear();
  forward_runs(now);
}

}  // namespace listcast::relay
