// The end-to-end header at the start of a media record's payload (docs/client-protocol.md).
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "listcast/types.h"
#include "wire/records.h"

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
  // The media record's header carries these two.
  uint64_t sequence = 0;
  PacketFlags flags;
  // The first packet of a keyframe, or of any frame of a track that has no keyframes.
  bool starts_independent_frame = false;
  // The source has paused lately, so a silence before this packet need not be an outage.
  bool follows_pause = false;
};

// Leaves room in a relay's payload for the origin and the signature of a forwarded packet.
inline constexpr size_t kMaxPacketHeaderSize =
    wire::kMaxMediaPayloadSize - kMaxPayloadBytes - 4 - 64;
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

std::optional<ParsedPacket> parse_packet(const wire::MediaRecord& record, MemberId receiver);

}  // namespace listcast::client
