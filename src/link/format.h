// The layout of link datagrams and frames (docs/protocol.md).
#pragma once

#include "base/socket_address.h"
#include "crypto/aead.h"
#include "link/types.h"

namespace listcast::link {

inline constexpr uint8_t kProtocolVersion = 2;

enum class DatagramType : uint8_t {
  kHandshakeRequest,
  kHandshakeResponse,
  kData,
  // Has a nonce space of its own, so that a probe that is too large does not count as loss.
  kMtuProbe,
  // Unauthenticated: the receiver of a datagram does not know its session.
  kReset,
};

// A reset with this session id says that its sender has just started.
inline constexpr uint32_t kStartAnnouncementId = 0;
// The first says that the sender's link to the receiver is down, and the second answers it.
inline constexpr uint32_t kOutageNoticeId = 1;
inline constexpr uint32_t kOutageAnswerId = 2;

// The top byte of a session id is the slot.
constexpr uint32_t make_session_id(uint8_t slot, uint32_t index) {
  return uint32_t{slot} << 24 | (index & 0xffffff);
}
constexpr uint8_t get_slot(uint32_t session_id) {
  return session_id >> 24;
}

// Every datagram starts with: version (4 bits), channel (1 bit), type (3 bits).
constexpr uint8_t encode_first_byte(Channel channel, DatagramType type) {
  return kProtocolVersion << 4 | static_cast<uint8_t>(channel) << 3 | static_cast<uint8_t>(type);
}
constexpr uint8_t get_version(uint8_t first_byte) {
  return first_byte >> 4;
}
constexpr DatagramType get_datagram_type(uint8_t first_byte) {
  return DatagramType(first_byte & 7);
}

inline constexpr size_t kDataHeaderSize = 8;
inline constexpr int kCounterBits = 24;
inline constexpr uint64_t kMtuProbeNonceBase = uint64_t{1} << 63;

// Starts every datagram.
struct DataHeader {
  uint32_t first_byte : 8;
  uint32_t counter : kCounterBits;  // Truncated. 0 in handshakes and resets
  uint32_t session_id;
};
static_assert(sizeof(DataHeader) == kDataHeaderSize && kSlotOffset == kDataHeaderSize - 1);

// Returns the difference of least magnitude between two numbers that are known modulo 2^bit_count.
constexpr int32_t subtract_serial_numbers(uint32_t later, uint32_t earlier, int bit_count) {
  return static_cast<int32_t>((later - earlier) << (32 - bit_count)) >> (32 - bit_count);
}

// A wire time is in microseconds, truncated to this many bits.
inline constexpr int kTimeBits = 30;

constexpr uint32_t to_wire_time(TimePoint time) {
  return static_cast<uint32_t>(to_microseconds(time.time_since_epoch())) % (1U << kTimeBits);
}
constexpr Duration subtract_wire_times(uint32_t later, uint32_t earlier) {
  return std::chrono::microseconds(subtract_serial_numbers(later, earlier, kTimeBits));
}

// Starts the plaintext of a data datagram. Frames follow.
struct DataPrefix {
  uint32_t send_time : kTimeBits;
  // Another datagram follows at once or at the pacing rate, so its absence shows a lost tail.
  uint32_t has_successor : 1;
  uint32_t is_padding : 1;
};

inline constexpr size_t kDatagramOverhead = kDataHeaderSize + sizeof(DataPrefix) + crypto::kTagSize;

// A frame is its type (varint), its body size (2) and its body. Unknown types are ignored.
enum class FrameType : uint8_t {
  kPadding,  // Has no size, and ends the datagram
  kFeedback,
  kAcknowledgement,
  kControl,
  // Has no body. See Session::set_reports_packet_results.
  kArrivalTimeRequest,
  // The record's Reliability is added to these two.
  kWholeRecord = 8,
  kRecordFragment = 12,
};

// Of the types above.
inline constexpr size_t kFrameHeaderSize = 3;

constexpr FrameType encode_record_frame_type(Reliability reliability, bool is_whole) {
  const FrameType base = is_whole ? FrameType::kWholeRecord : FrameType::kRecordFragment;
  return FrameType(static_cast<uint8_t>(base) + static_cast<uint8_t>(reliability));
}
constexpr Reliability get_frame_reliability(uint64_t frame_type) {
  return Reliability(frame_type % 4);
}
constexpr bool is_whole_record_frame(uint64_t frame_type) {
  return frame_type < static_cast<uint8_t>(FrameType::kRecordFragment);
}
constexpr bool is_record_frame(uint64_t frame_type) {
  return frame_type / 8 == 1 && get_frame_reliability(frame_type) <= Reliability::kLatestValue;
}

// Starts the body of a record frame.
struct RecordHeader {
  uint32_t record_type : 8;
  // Counts the records of one direction. A retransmission keeps it.
  uint32_t record_id : kCounterBits;
};

// Follows the RecordHeader of a fragment.
struct FragmentHeader {
  uint16_t record_size;
  uint16_t offset;
};

enum class ControlType : uint8_t {
  kClose,
  kPathChallenge,  // `value` is random
  kPathResponse,   // `value` repeats the challenge
  kMtuProbeAck,    // `value` is the probe's size
  kKeepalive,      // `value` is 0
};

struct [[gnu::packed]] ControlFrame {
  ControlType type;
  uint64_t value;
};

inline constexpr uint8_t kActiveFlag = 1;           // The sender expects frequent feedback
inline constexpr uint8_t kAnswerRequestedFlag = 2;  // The sender expects feedback at once
inline constexpr uint8_t kSilenceFlag = 4;          // The sender has stopped hearing the receiver
inline constexpr uint8_t kEchoFlag = 8;             // The echo fields are new
inline constexpr uint8_t kBacklogFlag = 16;         // The sender has been reading late
inline constexpr uint8_t kSuspicionFlag = 32;       // The sender misses a few datagrams
inline constexpr uint8_t kNoBulkRepairFlag = 64;    // The sender is overloaded
inline constexpr uint8_t kStallFlag = 128;          // The sender has just been paused or far behind

template <typename Frame>
ByteView as_frame_bytes(const Frame& frame) {
  return {reinterpret_cast<const uint8_t*>(&frame), sizeof(frame)};
}

// Returns the size of the IP and UDP headers of a datagram to or from `address`.
inline size_t get_header_overhead(const SocketAddress& address) {
  return address.is_ipv4() ? 28 : 48;
}

}  // namespace listcast::link
