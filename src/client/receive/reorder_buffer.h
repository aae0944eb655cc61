#pragma once

#include <algorithm>
#include <vector>

#include "base/payload.h"
#include "client/common/repair_message.h"

namespace listcast::client {

// Puts the packets of one track in order. Its output covers every sequence number from 0 exactly
// once, as a packet or as a gap.
class ReorderBuffer {
 public:
  // Must not call back into the buffer.
  class Output {
   public:
    virtual ~Output() = default;
    // `storage` holds `payload`, unless it is empty.
    virtual void deliver_packet(const PacketHeader& header, ByteView payload,
                                const Payload& storage) = 0;
    virtual void report_gap(SequenceRange range, GapReason reason) = 0;
  };

  // Declares that nothing should wait for the packets of `range`.
  void add_gap(SequenceRange range, GapReason reason, Output& output);

  // Delivers the packet, or holds it until its predecessors arrive or are abandoned. Returns false
  // for a duplicate or a packet that was already reported as a gap. Without a `storage` that holds
  // `payload`, a held packet is copied.
  bool insert_packet(TimePoint now, const PacketHeader& header, ByteView payload, Output& output,
                     const Payload& storage = {});

  // Reports what the first held packet waits for as lost.
  void abandon_first_range(Output& output) { release_packets(1, output); }

  // Requires is_empty(). The packets before `next_sequence` have been delivered without the buffer.
  void skip_delivered_packets(uint64_t next_sequence) { next_sequence_ = next_sequence; }

  // Whether it has no packet, and no gap that is still to be reported.
  bool is_empty() const {
    return held_packets_.empty() &&
           std::ranges::all_of(declared_gaps_, [&](const DeclaredGap& gap) {
             return gap.range.end <= next_sequence_;
           });
  }
  uint64_t get_next_sequence() const { return next_sequence_; }
  bool is_waiting() const { return !held_packets_.empty(); }
  // Returns the packets that were declared lost, and have not been reported as a gap yet.
  uint64_t count_declared_losses() const;
  // The next two require is_waiting().
  uint64_t get_first_missing_count() const;
  TimePoint get_first_arrival_time() const { return held_packets_.front().arrival_time; }
  // Returns what the held packets wait for, in order.
  std::vector<SequenceRange> list_missing_ranges() const;

 private:
  struct HeldPacket {
    PacketHeader header;
    // Of this packet, or of a later one that arrived before it.
    TimePoint arrival_time;
    ByteView payload;
    Payload storage;
  };

  struct DeclaredGap {
    SequenceRange range;
    GapReason reason;
  };

  // Delivers the first `forced_count` held packets, and the following ones that need not wait.
  void release_packets(size_t forced_count, Output& output);
  // Returns the first sequence number from `sequence` on that is in no declared gap.
  uint64_t skip_declared_gaps(uint64_t sequence) const;
  void report_gaps_until(uint64_t sequence, Output& output);

  uint64_t next_sequence_ = 0;
  std::vector<HeldPacket> held_packets_;    // Ascending by sequence
  std::vector<DeclaredGap> declared_gaps_;  // Ascending by range.begin
};

}  // namespace listcast::client
