// The chunks of an SCTP packet (RFC 9260, section 3), as sequences of big-endian 32-bit words.
#pragma once

#include "base/bytes.h"

namespace listcast::sctp {

inline constexpr size_t kHeaderBytes = 12;
// Indexes of the common header's words.
inline constexpr size_t kPortsIndex = 0;
inline constexpr size_t kTagIndex = 1;
inline constexpr size_t kChecksumIndex = 2;

enum class ChunkType : uint8_t {
  kData = 0,
  kInit = 1,
  kInitAck = 2,
  kSack = 3,
  kHeartbeat = 4,
  kHeartbeatAck = 5,
  kCookieEcho = 10,
  kCookieAck = 11,
  kReconfig = 130,
  kForwardTsn = 192
};

// The flags of a DATA chunk.
inline constexpr uint8_t kEndFlag = 1;
inline constexpr uint8_t kBeginFlag = 2;
inline constexpr uint8_t kUnorderedFlag = 4;

struct Chunk {
  ChunkType type{};
  uint8_t flags = 0;
  // Without the header and the padding.
  MutableBytes value;
  // With both.
  ByteView bytes;
};

// Returns the chunks before the first truncated one. `packet` has at least kHeaderBytes.
std::vector<Chunk> split_chunks(MutableBytes packet);
void append_chunk(Bytes& packet, ChunkType type, const std::vector<uint32_t>& words);
// Beyond the end of `bytes`, the first returns 0 and the second does nothing.
uint32_t read_word(ByteView bytes, size_t index);
void write_word(MutableBytes bytes, size_t index, uint32_t word);

inline bool is_after(uint32_t tsn, uint32_t other) {
  return static_cast<int32_t>(tsn - other) > 0;
}

}  // namespace listcast::sctp
