#include "client/common/media_header.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

namespace listcast::client {
namespace {

using google::protobuf::io::CodedOutputStream;

constexpr uint8_t kIndependentFrameFlag = 0x80;
constexpr uint8_t kPauseFlag = 0x40;
constexpr uint8_t kNoticeCountMask = 0x0f;
// Nine varint bytes hold 63 bits, so adding to a parsed value cannot overflow.
constexpr size_t kMaxVarintSize = 9;
constexpr size_t kMaxNoticeSize = 5 + 2 * kMaxVarintSize;

std::optional<uint64_t> read_varint(ByteReader& reader) {
  uint64_t value = 0;
  for (size_t index = 0; index < kMaxVarintSize; ++index) {
    const auto byte = reader.read<uint8_t>();
    value |= uint64_t{byte & 0x7fU} << (7 * index);
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

}  // namespace

ByteView encode_packet_header(const PacketHeader& header, std::span<const SkipNotice> notices,
                              PacketHeaderBuffer& buffer) {
  buffer[0] = (header.starts_independent_frame ? kIndependentFrameFlag : 0) |
              (header.follows_pause ? kPauseFlag : 0);
  uint8_t* end = buffer.data() + 1;
  for (const auto& [receiver, range] : notices) {
    std::array<uint8_t, kMaxNoticeSize> notice;
    uint8_t* notice_end =
        CodedOutputStream::WriteVarint32ToArray(to_integer(receiver), notice.data());
    notice_end = CodedOutputStream::WriteVarint64ToArray(header.sequence - range.end, notice_end);
    notice_end = CodedOutputStream::WriteVarint64ToArray(range.end - range.begin, notice_end);
    if (notice_end - notice.data() > buffer.data() + buffer.size() - end) break;
    end = std::copy(notice.data(), notice_end, end);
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
    const auto member = read_varint(reader);
    const auto distance = read_varint(reader);
    const auto length = read_varint(reader);
    if (!member || !distance || !length || *distance + *length > sequence) return std::nullopt;
    const uint64_t end = sequence - *distance;
    if (*member == to_integer(receiver)) packet.skipped = {end - *length, end};
  }
  packet.payload = reader.read_remainder();
  if (packet.payload.empty() || packet.payload.size() > kMaxPayloadBytes) return std::nullopt;
  return packet;
}

}  // namespace listcast::client
