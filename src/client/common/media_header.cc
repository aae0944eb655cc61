#include "client/common/media_header.h"

#include <google/protobuf/io/coded_stream.h>

#include <utility>

namespace listcast::client {
namespace {

using google::protobuf::io::CodedOutputStream;

constexpr uint8_t kIndependentFrameFlag = 0x80;
constexpr uint8_t kPauseFlag = 0x40;
constexpr uint8_t kNoticeCountMask = 0x0f;

}  // namespace

ByteView encode_packet_header(const PacketHeader& header, std::span<const SkipNotice> notices,
                              PacketHeaderBuffer& buffer) {
  buffer[0] = (header.starts_independent_frame ? kIndependentFrameFlag : 0) |
              (header.follows_pause ? kPauseFlag : 0);
  uint8_t* end = buffer.data() + 1;
  for (const auto& [receiver, range] : notices) {
    const std::array<uint64_t, 3> fields{to_integer(receiver), header.sequence - range.end,
                                         range.end - range.begin};
    size_t size = 0;
    for (const uint64_t field : fields) size += CodedOutputStream::VarintSize64(field);
    if (std::cmp_greater(size, buffer.data() + buffer.size() - end)) break;
    for (const uint64_t field : fields) end = CodedOutputStream::WriteVarint64ToArray(field, end);
    ++buffer[0];
  }
  return {buffer.data(), end};
}

std::optional<ParsedPacket> parse_packet(const wire::MediaRecord& record, MemberId receiver) {
  ByteReader reader(record.payload);
  const auto flags = reader.read<uint8_t>();
  const uint64_t sequence = record.header.sequence;
  ParsedPacket packet{{sequence,
                       {record.header.is_keyframe, record.header.is_end_of_frame},
                       (flags & kIndependentFrameFlag) != 0,
                       (flags & kPauseFlag) != 0}};
  const size_t notice_count = flags & kNoticeCountMask;
  for (size_t index = 0; index < notice_count; ++index) {
    const uint64_t member = reader.read_varint();
    const uint64_t distance = reader.read_varint();
    const uint64_t length = reader.read_varint();
    if (!reader.is_valid() || distance > sequence || length > sequence - distance)
      return std::nullopt;
    const uint64_t end = sequence - distance;
    if (member == to_integer(receiver)) packet.skipped = {end - length, end};
  }
  packet.payload = reader.read_remainder();
  if (packet.payload.empty() || packet.payload.size() > kMaxPayloadBytes) return std::nullopt;
  return packet;
}

}  // namespace listcast::client
