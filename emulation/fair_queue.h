#pragma once

#include <list>

#include "emulation/packet.h"

namespace listcast::emulation {

// One queue per pair of source and destination, served round robin by bytes (start-time fair
// queuing).
class FairQueue {
 public:
  struct Entry {
    Packet get_packet() const { return {source, destination, bytes, tag}; }

    SocketAddress source;
    SocketAddress destination;
    Bytes bytes;
    uint64_t tag = 0;
    // The virtual time, in bytes, at which its service starts.
    uint64_t virtual_start = 0;
  };

  // The wire size of all queued packets.
  size_t get_size() const { return size_; }
  void push_packet(const Packet& packet);

  // These three require a packet in the queue.
  size_t get_next_wire_size() const;
  Entry pop_next_packet();
  Entry pop_tail_of_longest_queue();

 private:
  struct Flow {
    SocketAddress source;
    SocketAddress destination;
    std::list<Entry> entries;
    size_t size = 0;
    uint64_t virtual_finish = 0;
  };

  static uint64_t get_virtual_start(const Flow& flow);
  Entry remove_entry(Flow& flow, std::list<Entry>::iterator position);

  std::list<Flow> flows_;
  uint64_t virtual_time_ = 0;
  size_t size_ = 0;
};

}  // namespace listcast::emulation
