#pragma once

#include <vector>

#include "link/acknowledgement.h"
#include "link/ring_buffer.h"

namespace listcast::link {

// Turns acknowledgements into the PacketResults of one epoch's datagrams.
class SentDatagramLog {
 public:
  explicit SentDatagramLog(uint64_t first_counter = 0) : first_counter_(first_counter) {}

  // Called for every counter, in order.
  void add_datagram(TimePoint now, size_t wire_size, bool is_padding);

  // Appends the results that are new in `acknowledgement`, which the peer sent at `peer_time`.
  void handle_acknowledgement(const Acknowledgement& acknowledgement, TimePoint peer_time,
                              std::vector<PacketResult>& results);

  uint64_t get_first_unresolved() const { return first_counter_; }
  void add_to_working_set(WorkingSet& set) const {
    set.add_object(*this);
    datagrams_.add_to_working_set(set);
  }

 private:
  RingBuffer<PacketResult> datagrams_;
  uint64_t first_counter_;
  // Of the last datagram with a reported arrival time, with the offset between the clocks.
  Duration delay_{};
};

}  // namespace listcast::link
