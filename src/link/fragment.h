#pragma once

#include "base/payload.h"
#include "link/types.h"

namespace listcast::link {

// A record or a part of one, in the send queue or awaiting its acknowledgement.
struct Fragment {
  // The whole record. Null in an entry that has been removed from the middle of its queue.
  Payload record;
  // When it was queued, or once it is sent, when it was sent.
  TimePoint time;
  TimePoint expiry_time;
  // The low bits of its datagram's counter.
  uint32_t counter = 0;
  // Assigned at the first transmission, so a record that expires in the queue is no loss of the
  // link.
  uint32_t record_id : 24 = 0;
  uint32_t type : 8 = 0;
  uint16_t offset = 0;
  uint16_t size = 0;
  // This many of its last bytes were sent in the next datagram, so that a record that is cut once
  // needs only one entry.
  uint16_t continued_size = 0;
  // How often it has been lost. Saturates.
  uint8_t loss_count = 0;
  Reliability reliability : 7 = Reliability::kUnreliable;
  bool is_priority : 1 = false;

  bool is_latest_value_of(uint8_t record_type) const {
    return reliability == Reliability::kLatestValue && type == record_type;
  }
};

static_assert(sizeof(Fragment) <= 40);

}  // namespace listcast::link
