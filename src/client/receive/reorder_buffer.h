#pragma once

#include <vector>

#include "client/common/media_header.h"
#include "link/payload.h"

namespace listcast::client {

// Puts the packets of one track in order. Its output covers every sequence number from 0 exactly
// once, as a packet or as a gap.
class ReorderBuffer {
 public:
  // Beyond this many waiting packets, the oldest missing ones are reported as lost at once.
  static constexpr size_t kMaxHeldPacketCount = 512;

  // Must not call back into the buffer.
  class Output {
   public:
    virtual ~Output() = default;
    virtual void deliver_packet(uint64_t sequence, PacketFlags flags, ByteView payload) = 0;
    virtual void report_gap(SequenceRange range, GapReason reason) = 0;
  };

  struct Deadlines {
    // Until then the packet waits for its predecessors.
    TimePoint release_time;
    // Until then its direct successor is not overdue, so later packets keep waiting for it.
    TimePoint successor_time = TimePoint::min();
  };

  // Declares that no packet of `range` will arrive, so nothing waits for it.
  void add_skipped_range(SequenceRange range);

  // Delivers the packet, or holds a copy until its predecessors arrive or until `deadlines` pass.
  // Returns false for a duplicate or a packet that was already reported as a gap.
  bool insert_packet(const PacketHeader& header, ByteView payload, Deadlines deadlines,
                     Output& output);

  // Reports the overdue packets as lost, and delivers those that waited for them.
  void handle_timeout(TimePoint now, Output& output);
  uint64_t get_next_sequence() const { return next_sequence_; }
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct HeldPacket {
    uint64_t sequence = 0;
    PacketFlags flags;
    Deadlines deadlines;
    link::Payload payload;
  };

  // Delivers the first `forced_count` held packets, and the following ones that need not wait.
  void release_packets(size_t forced_count, Output& output);
  bool is_skipped_until(uint64_t sequence) const;
  void report_gaps_until(uint64_t sequence, Output& output);

  uint64_t next_sequence_ = 0;
  // Deadlines::successor_time of the last delivered packet.
  TimePoint successor_time_ = TimePoint::min();
  TimePoint next_deadline_ = kNever;
  std::vector<HeldPacket> held_packets_;       // Ascending by sequence
  std::vector<SequenceRange> skipped_ranges_;  // Ascending by begin
};

}  // namespace listcast::client
