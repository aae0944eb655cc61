#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "client/common/outgoing_packet.h"

namespace listcast::client {

// The recent packets of one track, for the losses that no hop can repair: those inside a failed
// relay, and those before a path existed.
class SendHistory {
 public:
  using Sink = absl::FunctionRef<void(const OutgoingPacket& packet)>;

  void add_packet(TimePoint now, const OutgoingPacket& packet);
  void remove_receivers(PeerMask receivers);

  // Resends the packets that were first sent at `since` or later, to those of `receivers` that they
  // listed.
  void replay_packets(TimePoint now, TimePoint since, PeerMask receivers, Sink send_packet);
  // Resends the packets of `range` to `receiver`, apart from those that were resent to it within
  // `round_trip_time`. Returns the end of the part of `range` that it cannot get.
  uint64_t repair_range(TimePoint now, SequenceRange range, PeerMask receiver,
                        Duration round_trip_time, Sink send_packet);

  // Returns the kept packet with `sequence` if it listed `receiver`, or else null.
  const OutgoingPacket* find_packet(TimePoint now, uint64_t sequence, PeerMask receiver);

 private:
  struct Entry {
    OutgoingPacket packet;
    TimePoint send_time;
    TimePoint resend_time;
    PeerMask resent_receivers = 0;
  };

  void expire_entries(TimePoint now);
  std::deque<Entry>::iterator find_entry(uint64_t sequence);
  static void resend_entry(TimePoint now, Entry& entry, PeerMask receivers, Sink send_packet);

  std::deque<Entry> entries_;
  // Requested repairs that new packets have not offset yet.
  double repair_count_ = 0;
};

}  // namespace listcast::client
