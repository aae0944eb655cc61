#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace listcast::lab {

// Everything that a receiver must agree on with the sender of a packet.
struct PayloadIdentity {
  uint32_t call = 0;
  uint32_t sender_participant = 0;
  uint32_t sender_member = 0;
  uint8_t track = 0;
  uint64_t sequence = 0;
};

// Fills `payload`, of at most kMaxPayloadBytes, with pseudorandom bytes that depend on `identity`
// and on the size.
void fill_payload(const PayloadIdentity& identity, MutableBytes payload);

// Compares every byte with the output of fill_payload.
bool verify_payload(const PayloadIdentity& identity, ByteView payload);

}  // namespace listcast::lab
