// Transport-wide congestion feedback (draft-holmer-rmcat-transport-wide-cc-extensions-01).
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::rtp {

struct TransportFeedback {
  uint16_t base_sequence = 0;
  uint8_t feedback_count = 0;
  // Of consecutive packets, in steps of 250 us. Absent for a missing packet.
  std::vector<std::optional<Duration>> arrival_times;

  friend bool operator==(const TransportFeedback&, const TransportFeedback&) = default;
};

// Both handle what follows the two SSRCs of the RTCP packet.
std::optional<TransportFeedback> parse_transport_feedback(ByteView body);
Bytes encode_transport_feedback(const TransportFeedback& feedback);

}  // namespace listcast::rtp
