#pragma once

#include <functional>
#include <vector>

#include "client/common/event.h"

namespace listcast::client {

// The events that the components have produced and the driver has not polled yet, oldest first.
// Producers leave sender_identity empty and ignore the source filter: poll_deliverable_event
// handles both, and counts delivered, lost and skipped packets.
class EventQueue {
 public:
  void push_event(Event event) { events_.push_back(std::move(event)); }

  // Copies packet.payload unless it is part of `storage` or of the borrowed datagram.
  void push_packet(PacketView packet, Payload storage = {}) {
    if (storage.get_bytes().empty() && !is_borrowed(packet.payload)) {
      storage = Payload(packet.payload);
      packet.payload = storage.get_bytes();
    }
    events_.emplace_back(PacketEvent{packet, std::move(storage)});
  }

  // `datagram` stays valid until the queue is empty again.
  void set_borrowed_datagram(ByteView datagram) { borrowed_datagram_ = datagram; }

  bool is_empty() const { return events_.empty(); }
  Event& get_front() { return events_[front_index_]; }

  Event pop_event() {
    Event event = std::move(events_[front_index_]);
    remove_front();
    return event;
  }

  void remove_front() {
    if (++front_index_ < events_.size()) return;
    events_.clear();
    front_index_ = 0;
  }

  // Replaces each run of consecutive packets of one track with a lost gap.
  void discard_packets() {
    erase_polled_events();
    for (Event& event : std::exchange(events_, {})) {
      const auto* queued = std::get_if<PacketEvent>(&event);
      if (queued == nullptr) {
        events_.push_back(std::move(event));
        continue;
      }
      const PacketView& packet = queued->packet;
      uint64_t first_sequence = packet.sequence;
      const Gap* gap = events_.empty() ? nullptr : std::get_if<Gap>(&events_.back());
      if (gap != nullptr && gap->reason == GapReason::kLost && gap->sender_id == packet.sender_id &&
          gap->track_id == packet.track_id && gap->next_sequence == packet.sequence) {
        first_sequence = gap->first_sequence;
        events_.pop_back();
      }
      events_.emplace_back(make_gap(packet.sender_id, packet.track_id, first_sequence,
                                    packet.sequence + 1, GapReason::kLost));
    }
  }

  // Discards the events that are only meaningful while the client is a member.
  void discard_call_events() {
    erase_polled_events();
    std::erase_if(events_, [](const Event& event) {
      return !std::holds_alternative<RequestResult>(event) &&
             !std::holds_alternative<RemovalReason>(event) &&
             !std::holds_alternative<DataResult>(event);
    });
  }

 private:
  bool is_borrowed(ByteView bytes) const {
    const uint8_t* begin = borrowed_datagram_.data();
    return std::less_equal()(begin, bytes.data()) &&
           std::less()(bytes.data(), begin + borrowed_datagram_.size());
  }

  void erase_polled_events() {
    events_.erase(events_.begin(), events_.begin() + std::exchange(front_index_, 0));
  }

  // Unlike a deque, it keeps its memory, so that a packet causes no allocation.
  std::vector<Event> events_;
  size_t front_index_ = 0;
  ByteView borrowed_datagram_;
};

}  // namespace listcast::client
