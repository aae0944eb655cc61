#include "client/common/media_header.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

namespace listcast::client {
namespace {

using google::protobuf::io::CodedOutputStream;

constexpr uint8_t kKeyframeFlag = 1;
constexpr uint8_t kEndOfFrameFlag = 2;
constexpr uint8_t kReorderHintFlag = 4;
constexpr uint8_t kSkipNoticeFlag = 8;
constexpr uint8_t kReservedFlags = 0xf0;
constexpr Duration kReorderHintUnit = 2ms;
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
  const auto hint_units = std::min(header.reorder_hint, kMaxReorderHint) / kReorderHintUnit;
  uint8_t* end = buffer.data();
  *end++ = (header.flags.is_keyframe ? kKeyframeFlag : 0) |
           (header.flags.is_end_of_frame ? kEndOfFrameFlag : 0) |
           (hint_units > 0 ? kReorderHintFlag : 0) | (notices.empty() ? 0 : kSkipNoticeFlag);
  end = CodedOutputStream::WriteVarint64ToArray(header.sequence, end);
  if (hint_units > 0) *end++ = static_cast<uint8_t>(hint_units);
  if (notices.empty()) return {buffer.data(), end};

  uint8_t& notice_count = *end++;
  notice_count = 0;
  for (const auto& [receiver, range] : notices) {
    if (end - buffer.data() + kMaxNoticeSize > buffer.size()) break;
    end = CodedOutputStream::WriteVarint32ToArray(to_integer(receiver), end);
    end = CodedOutputStream::WriteVarint64ToArray(header.sequence - range.end, end);
    end = CodedOutputStream::WriteVarint64ToArray(range.end - range.begin, end);
    ++notice_count;
  }
  return {buffer.data(), end};
}

std::optional<ParsedPacket> parse_packet(ByteView bytes, MemberId receiver) {
  ByteReader reader(bytes);
  const auto flags = reader.read<uint8_t>();
  const auto sequence = read_varint(reader);
  if (!sequence || (flags & kReservedFlags) != 0) return std::nullopt;

  ParsedPacket packet;
  packet.header.sequence = *sequence;
  packet.header.flags = {(flags & kKeyframeFlag) != 0, (flags & kEndOfFrameFlag) != 0};
  if ((flags & kReorderHintFlag) != 0) {
    packet.header.reorder_hint = reader.read<uint8_t>() * kReorderHintUnit;
  }
  const size_t notice_count = (flags & kSkipNoticeFlag) != 0 ? reader.read<uint8_t>() : 0;
  for (size_t index = 0; index < notice_count; ++index) {
    const auto member = read_varint(reader);
    const auto distance = read_varint(reader);
    const auto length = read_varint(reader);
    if (!member || !distance || !length || *distance + *length > *sequence) return std::nullopt;
    const uint64_t end = *sequence - *distance;
    if (*member == to_integer(receiver)) packet.skipped = {end - *length, end};
  }
  packet.payload = reader.read_remainder();
  if (packet.payload.empty() || packet.payload.size() > kMaxPayloadBytes) return std::nullopt;
  return packet;
}

}  // namespace listcast::client
