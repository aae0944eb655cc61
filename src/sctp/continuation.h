#pragma once

#include <optional>

#include "sctp/chunks.h"

namespace listcast::sctp {

// What another endpoint needs to continue an association. It stays valid while that advances.
struct Checkpoint {
  // The verification tag of packets to the peer.
  uint32_t peer_tag = 0;
  uint32_t peer_initial_tsn = 0;
  // See Receiver::continue_after.
  uint64_t received_position = 0;
  // The peer's cumulative TSN.
  uint32_t acknowledged_tsn = 0;
  // No stream's next sequence number is higher.
  uint64_t sent_count = 0;
};

// Makes the peer skip whatever earlier endpoints have sent, so that a new sender can start at a
// known TSN and at the stream sequence number 0. It uses FORWARD-TSN (RFC 3758). Sans-I/O.
class Continuation {
 public:
  // `stream_ids` are those of the ordered streams.
  Continuation(const Checkpoint& checkpoint, std::vector<uint16_t> stream_ids)
      : checkpoint_(checkpoint), stream_ids_(std::move(stream_ids)) {}

  // Appends the chunks that the peer has yet to answer. They may be repeated.
  void append_request(Bytes& packet) const;
  // Returns whether the request has changed, or is complete.
  bool handle_sack(ByteView value);
  // Present once the peer has skipped everything.
  std::optional<uint32_t> get_next_tsn() const { return next_tsn_; }

 private:
  const Checkpoint checkpoint_;
  const std::vector<uint16_t> stream_ids_;
  // The highest that the peer has received from earlier endpoints.
  std::optional<uint32_t> highest_tsn_;
  std::optional<uint32_t> next_tsn_;
};

}  // namespace listcast::sctp
