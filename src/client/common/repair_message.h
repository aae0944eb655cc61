// What a receiver and a sender tell each other about missing packets (docs/client-protocol.md).
#pragma once

#include "client/common/media_header.h"

namespace listcast::client {

// Repair messages are control records of this track.
inline constexpr TrackId kRepairTrack{127};
// How long a sender keeps a packet. A receiver that waited longer would exceed the delivery gap of
// 1 s that a relay failure may cause.
inline constexpr Duration kMaxRepairDuration = 800ms;
// The most packets of one track that a sender keeps, and that wait at a receiver.
inline constexpr size_t kMaxRepairPacketCount = 1024;

struct RepairMessage {
  enum class Kind : uint8_t {
    // To the sender: the packets of `range` are missing.
    kPacketRequest,
    // To the sender: the receiver needs a keyframe that starts at range.begin or later.
    kKeyframeRequest,
    // To the receiver: what it does not have of `range` was not sent to it, or is not sent again.
    kSkipped,
    kLost,
  };

  Kind kind = Kind::kPacketRequest;
  uint8_t track_id = 0;
  SequenceRange range;

  bool is_request() const { return kind <= Kind::kKeyframeRequest; }
  friend bool operator==(const RepairMessage&, const RepairMessage&) = default;
};

using EncodedRepairMessage = std::array<uint8_t, 18>;

inline EncodedRepairMessage encode_repair_message(const RepairMessage& message) {
  EncodedRepairMessage bytes;
  ByteWriter writer(bytes);
  writer.write(message.kind);
  writer.write(message.track_id);
  writer.write(message.range);
  return bytes;
}

inline std::optional<RepairMessage> parse_repair_message(ByteView bytes) {
  ByteReader reader(bytes);
  const RepairMessage message{reader.read<RepairMessage::Kind>(),
                              reader.read<uint8_t>(),
                              {reader.read<uint64_t>(), reader.read<uint64_t>()}};
  const bool is_valid = reader.is_valid() && message.kind <= RepairMessage::Kind::kLost &&
                        message.track_id < kMaxTracksPerMember;
  return is_valid ? std::optional(message) : std::nullopt;
}

}  // namespace listcast::client
