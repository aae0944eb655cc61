#include "sctp/chunks.h"

#include <arpa/inet.h>

namespace listcast::sctp {
namespace {

constexpr size_t kWordBytes = sizeof(uint32_t);

}  // namespace

std::vector<Chunk> split_chunks(MutableBytes packet) {
  std::vector<Chunk> chunks;
  for (MutableBytes rest = packet.subspan(kHeaderBytes);;) {
    const size_t size = read_word(rest, 0) & UINT16_MAX;
    if (size < kWordBytes || size > rest.size()) return chunks;
    const size_t padded_size = std::min((size + 3) / kWordBytes * kWordBytes, rest.size());
    chunks.push_back({ChunkType{rest[0]}, rest[1], rest.subspan(kWordBytes, size - kWordBytes),
                      rest.first(padded_size)});
    rest = rest.subspan(padded_size);
  }
}

void append_chunk(Bytes& packet, ChunkType type, const std::vector<uint32_t>& words) {
  const size_t size = (1 + words.size()) * kWordBytes;
  packet.resize(packet.size() + size);
  ByteWriter writer(MutableBytes(packet).last(size));
  writer.write(htonl(static_cast<uint32_t>(type) << 24 | size));
  for (const uint32_t word : words) writer.write(htonl(word));
}

uint32_t read_word(ByteView bytes, size_t index) {
  ByteReader reader(bytes);
  reader.read_bytes(index * kWordBytes);
  return ntohl(reader.read<uint32_t>());
}

void write_word(MutableBytes bytes, size_t index, uint32_t word) {
  if (bytes.size() / kWordBytes > index)
    ByteWriter(bytes.subspan(index * kWordBytes)).write(htonl(word));
}

}  // namespace listcast::sctp
