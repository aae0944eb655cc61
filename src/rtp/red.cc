#include "rtp/red.h"

#include <algorithm>

#include "rtp/byte_order.h"

namespace listcast::rtp {
namespace {

constexpr uint8_t kFollowBit = 0x80;
constexpr size_t kBlockHeaderSize = 4;
constexpr int kSizeBits = 10;
constexpr uint32_t kMaxBlockSize = (1 << kSizeBits) - 1;
constexpr uint32_t kMaxTimestampOffset = (1 << 14) - 1;

}  // namespace

RedPackets split_red_packet(const Packet& packet) {
  ByteReader reader(packet.payload);
  absl::InlinedVector<uint32_t, 2> headers;
  while ((ByteReader(reader).read<uint8_t>() & kFollowBit) != 0) {
    headers.push_back(read_big_endian_32(reader));
  }
  Packet primary = packet;
  primary.payload_type = reader.read<uint8_t>();
  RedPackets packets;
  for (const uint32_t header : headers) {
    Packet& block = packets.emplace_back(packet);
    block.has_marker = false;
    block.payload_type = header >> 24 & ~kFollowBit;
    block.sequence -= headers.size() + 1 - packets.size();
    block.timestamp -= header >> kSizeBits & kMaxTimestampOffset;
    block.payload = reader.read_bytes(header & kMaxBlockSize);
  }
  primary.payload = reader.read_remainder();
  if (!reader.is_valid()) return {};
  packets.push_back(primary);
  return packets;
}

Bytes RedEncoder::encode_payload(const Packet& packet, size_t redundant_count,
                                 size_t max_size) const {
  size_t size = 1 + packet.payload.size();
  absl::InlinedVector<const Block*, kMaxRedundantCount> blocks;  // Oldest first
  for (const Block& block : blocks_) {
    if (blocks.size() == redundant_count ||
        static_cast<uint16_t>(packet.sequence - block.sequence) != blocks.size() + 1 ||
        packet.timestamp - block.timestamp > kMaxTimestampOffset ||
        block.payload.size() > kMaxBlockSize ||
        size + kBlockHeaderSize + block.payload.size() > max_size) {
      break;
    }
    size += kBlockHeaderSize + block.payload.size();
    blocks.insert(blocks.begin(), &block);
  }
  if (blocks.empty()) return {};
  Bytes payload(size);
  ByteWriter writer(payload);
  for (const Block* block : blocks) {
    writer.write(htobe32(static_cast<uint32_t>(kFollowBit | packet.payload_type) << 24 |
                         (packet.timestamp - block->timestamp) << kSizeBits |
                         block->payload.size()));
  }
  writer.write(packet.payload_type);
  for (const Block* block : blocks) writer.write_bytes(block->payload);
  writer.write_bytes(packet.payload);
  return payload;
}

void RedEncoder::add_packet(const Packet& packet) {
  // The oldest block's memory is reused.
  if (blocks_.size() < kMaxRedundantCount) blocks_.emplace_back();
  std::rotate(blocks_.begin(), blocks_.end() - 1, blocks_.end());
  Block& block = blocks_.front();
  block.sequence = packet.sequence;
  block.timestamp = packet.timestamp;
  block.payload.assign(packet.payload.begin(), packet.payload.end());
}

}  // namespace listcast::rtp
