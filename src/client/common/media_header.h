// The end-to-end header at the start of a media record's payload (docs/client-protocol.md).
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "listcast/types.h"

namespace listcast::client {

// The sequence numbers [begin, end).
struct SequenceRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool is_empty() const { return begin >= end; }
  friend bool operator==(const SequenceRange&, const SequenceRange&) = default;
};

// Tells one receiver that the sender did not list it for `range`.
struct SkipNotice {
  MemberId receiver{};
  SequenceRange range;
};

struct PacketHeader {
  uint64_t sequence = 0;
  PacketFlags flags;
  // The sender moved to a faster path, so earlier packets may arrive up to this much later.
  Duration reorder_hint{};
};

inline constexpr Duration kMaxReorderHint = 510ms;
// Leaves room in a relay's payload for the origin that a forwarding member adds.
inline constexpr size_t kMaxPacketHeaderSize = 120;
using PacketHeaderBuffer = std::array<uint8_t, kMaxPacketHeaderSize>;

// Returns the used part of `buffer`. Each notice ends at or before header.sequence. Notices that
// do not fit are omitted.
ByteView encode_packet_header(const PacketHeader& header, std::span<const SkipNotice> notices,
                              PacketHeaderBuffer& buffer);

struct ParsedPacket {
  PacketHeader header;
  // From the notice for the parsing receiver; empty without one.
  SequenceRange skipped;
  ByteView payload;
};

std::optional<ParsedPacket> parse_packet(ByteView bytes, MemberId receiver);

}  // namespace listcast::client
