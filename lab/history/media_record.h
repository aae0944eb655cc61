// The high-rate part of a history, stored as fixed-size records. See docs/history-format.md.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

namespace listcast::lab::history {

inline constexpr std::string_view kMediaFileMagic = "LCMEDIA1";

enum class RecordKind : uint8_t {
  kSend = 1,
  kDelivery = 2,
  kInvalidDelivery = 3,
  kGap = 4,
  kUplinkBytes = 5,
  kDownlinkBytes = 6,
};

// Bits of MediaRecord::argument in a kSend record.
inline constexpr uint32_t kSendIsVideo = 1;
inline constexpr uint32_t kSendIsRejected = 2;
inline constexpr uint32_t kSendIsKeyframe = 4;
inline constexpr uint32_t kSendIsEndOfFrame = 8;

struct MediaRecord {
  int64_t time_ns;
  uint32_t owner;     // The recording incarnation. Link bytes: the participant.
  uint32_t argument;  // The sender's member ID. kSend: flags. Link bytes: the byte count.
  uint32_t sequence;  // kGap: the first one.
  uint16_t size;      // Payload bytes. kGap: the count of sequence numbers.
  uint8_t track;
  RecordKind kind;
};

static_assert(sizeof(MediaRecord) == 24 && std::endian::native == std::endian::little);

}  // namespace listcast::lab::history
