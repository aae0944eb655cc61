// The layout of link datagrams and frames (docs/protocol.md).
#pragma once

#include "base/socket_address.h"
#include "crypto/aead.h"
#include "link/types.h"

namespace listcast::link {

inline constexpr uint8_t kProtocolVersion = 1;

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

// Data and probe datagrams: first byte, truncated counter (3), receiver's session id (4), sealed
// frames, tag.
inline constexpr size_t kDataHeaderSize = 8;
inline constexpr size_t kDatagramOverhead = kDataHeaderSize + crypto::kTagSize;
inline constexpr int kCounterBits = 24;
inline constexpr uint64_t kMtuProbeNonceBase = uint64_t{1} << 63;

struct DataHeader {
  uint32_t first_byte : 8;
  uint32_t counter : kCounterBits;
  uint32_t session_id;
};
static_assert(sizeof(DataHeader) == kDataHeaderSize);

// A frame starts with a 16-bit word: type (high 4 bits) and body size (low 12 bits). Types from
// kFirstRecordType up are whole records.
inline constexpr size_t kFrameHeaderSize = 2;
inline constexpr uint8_t kPaddingFrame = 0;  // Ends the datagram
inline constexpr uint8_t kFeedbackFrame = 1;
inline constexpr uint8_t kFragmentFrame = 2;
inline constexpr uint8_t kControlFrame = 3;

constexpr uint16_t encode_frame_header(uint8_t type, size_t body_size) {
  return type << 12 | body_size;
}

// Precedes a part of a record that is cut across datagrams.
struct [[gnu::packed]] FragmentHeader {
  uint16_t record_id;
  uint16_t record_size;
  uint16_t offset;
  uint8_t record_type;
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
inline constexpr uint8_t kNoHoldFlag = 32;  // The sender forwards packets without holding them

// Times are in microseconds. Times and counters are truncated to 32 bits.
struct [[gnu::packed]] FeedbackFrame {
  uint8_t flags;
  uint32_t send_time;
  uint32_t echoed_send_time;     // Of the latest feedback frame that the sender received
  uint32_t echoed_receive_time;  // When it received that frame
  uint32_t expected_count;
  uint32_t received_count;
  uint32_t received_bytes;
  uint32_t lost_count;
};

template <typename Frame>
ByteView as_frame_bytes(const Frame& frame) {
  return {reinterpret_cast<const uint8_t*>(&frame), sizeof(frame)};
}

// Returns the size of the IP and UDP headers of a datagram to or from `address`.
inline size_t get_header_overhead(const SocketAddress& address) {
  return address.is_ipv4() ? 28 : 48;
}

}  // namespace listcast::link
