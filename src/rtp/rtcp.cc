#include "rtp/rtcp.h"

#include <string>

#include "rtp/byte_order.h"

namespace listcast::rtp {
namespace {

constexpr uint8_t kFirstType = 192;
constexpr uint8_t kSenderReportType = 200;
constexpr uint8_t kReceiverReportType = 201;
constexpr uint8_t kSourceDescriptionType = 202;
constexpr uint8_t kGoodbyeType = 203;
constexpr uint8_t kTransportLayerFeedbackType = 205;
constexpr uint8_t kPayloadFeedbackType = 206;
constexpr uint8_t kExtendedReportType = 207;
constexpr uint8_t kLastType = 223;

constexpr uint8_t kFormatMask = 0x1f;
constexpr uint8_t kNackFormat = 1;
constexpr uint8_t kTransportWideFormat = 15;
constexpr uint8_t kPictureLossFormat = 1;
constexpr uint8_t kFullIntraRequestFormat = 4;
constexpr uint8_t kApplicationFormat = 15;

constexpr uint8_t kReferenceTimeBlock = 4;
constexpr uint8_t kReferenceDelayBlock = 5;

constexpr char kCanonicalNameItem = 1;
constexpr uint32_t kRembIdentifier = 0x52454d42;
constexpr int kRembMantissaBits = 18;
constexpr size_t kUsualDatagramSize = 160;

void read_transport_layer_feedback(uint8_t format, ByteReader& body, RtcpContent& content) {
  body.read<uint32_t>();  // The sender of the feedback
  const uint32_t media_ssrc = read_big_endian_32(body);
  if (format == kTransportWideFormat) {
    std::optional<TransportFeedback> feedback = parse_transport_feedback(body.read_remainder());
    if (feedback) content.transport_feedback.push_back(std::move(*feedback));
  }
  while (format == kNackFormat && body.get_remaining_size() > 0) {
    uint16_t sequence = read_big_endian_16(body);
    for (uint32_t mask = read_big_endian_16(body) << 1 | 1; mask != 0; mask >>= 1, ++sequence) {
      if (mask & 1) content.missing_packets.emplace_back(media_ssrc, sequence);
    }
  }
}

void read_reception_reports(uint8_t count, ByteReader& body, RtcpContent& content) {
  constexpr size_t kBlockSize = 24;
  for (; count > 0 && body.get_remaining_size() >= kBlockSize; --count) {
    ReceptionReport& report = content.reception_reports.emplace_back();
    report.ssrc = read_big_endian_32(body);
    const uint32_t loss = read_big_endian_32(body);
    report.loss_fraction = loss >> 24;
    // Duplicates can make the count negative.
    report.lost_count = std::max(static_cast<int32_t>(loss << 8) >> 8, 0);
    report.highest_sequence = read_big_endian_32(body);
    body.read<uint32_t>();  // The jitter
    report.sender_report_id = read_big_endian_32(body);
    report.sender_report_delay = read_big_endian_32(body);
  }
}

// draft-alvestrand-rmcat-remb-03, section 2.2.
void read_bit_rate(ByteReader body, RtcpContent& content) {
  // A larger one would overflow.
  constexpr uint32_t kMaxExponent = 63 - kRembMantissaBits;
  if (read_big_endian_32(body) != kRembIdentifier) return;
  const uint32_t word = read_big_endian_32(body);
  const uint32_t exponent = std::min((word >> kRembMantissaBits) % 64, kMaxExponent);
  if (body.is_valid()) content.bit_rate = uint64_t{word % (1 << kRembMantissaBits)} << exponent;
}

void read_extended_report(ByteReader& body, RtcpContent& content) {
  const uint32_t ssrc = read_big_endian_32(body);
  while (body.get_remaining_size() > 0) {
    const uint32_t header = read_big_endian_32(body);
    ByteReader block(body.read_bytes(4 * (header & 0xffff)));
    if (header >> 24 == kReferenceTimeBlock) {
      content.reference_time = {ssrc, be64toh(block.read<uint64_t>())};
    }
  }
}

}  // namespace

std::optional<RtcpContent> parse_rtcp(ByteView datagram) {
  RtcpContent content;
  ByteReader reader(datagram);
  do {
    const auto flags = reader.read<uint8_t>();
    const auto type = reader.read<uint8_t>();
    if ((flags & kVersionMask) != kVersion2 || type < kFirstType || type > kLastType) {
      return std::nullopt;
    }
    ByteReader body(reader.read_bytes(4 * read_big_endian_16(reader)));
    if (type == kSenderReportType) {
      content.sender_report = {read_big_endian_32(body), be64toh(body.read<uint64_t>()),
                               read_big_endian_32(body), read_big_endian_32(body),
                               read_big_endian_32(body)};
      read_reception_reports(flags & kFormatMask, body, content);
    } else if (type == kReceiverReportType && body.get_remaining_size() > 0) {
      body.read<uint32_t>();  // The sender of the report
      read_reception_reports(flags & kFormatMask, body, content);
    } else if (type == kTransportLayerFeedbackType) {
      read_transport_layer_feedback(flags & kFormatMask, body, content);
    } else if (type == kExtendedReportType) {
      read_extended_report(body, content);
    } else if (type == kPayloadFeedbackType) {
      body.read<uint32_t>();  // The sender of the feedback
      const uint32_t media_ssrc = read_big_endian_32(body);
      const uint8_t format = flags & kFormatMask;
      if (format == kPictureLossFormat) content.keyframe_request_ssrcs.push_back(media_ssrc);
      if (format == kApplicationFormat) read_bit_rate(body, content);
      while (format == kFullIntraRequestFormat && body.get_remaining_size() > 0) {
        content.keyframe_request_ssrcs.push_back(read_big_endian_32(body));
        body.read<uint32_t>();  // The request's sequence number
      }
    }
    if (!reader.is_valid() || !body.is_valid()) return std::nullopt;
  } while (reader.get_remaining_size() > 0);
  return content;
}

size_t estimate_rtcp_work(ByteView datagram) {
  // Four bytes of a NACK name up to 17 packets.
  size_t work = 4 * datagram.size();
  for (ByteReader reader(datagram); reader.is_valid() && reader.get_remaining_size() > 0;) {
    const uint8_t format = reader.read<uint8_t>() & kFormatMask;
    const auto type = reader.read<uint8_t>();
    ByteReader body(reader.read_bytes(4 * read_big_endian_16(reader)));
    if (type != kTransportLayerFeedbackType || format != kTransportWideFormat) continue;
    body.read_bytes(10);  // Two SSRCs and the base sequence number
    work += read_big_endian_16(body);
  }
  return work;
}

bool starts_with_nack(ByteView datagram) {
  return datagram.size() >= 2 && (datagram[0] & kFormatMask) == kNackFormat &&
         datagram[1] == kTransportLayerFeedbackType;
}

RtcpWriter::RtcpWriter(const SenderReport& report, std::string_view canonical_name)
    : ssrc_(report.ssrc) {
  add_packet(
      kSenderReportType, 0,
      {ssrc_, static_cast<uint32_t>(report.ntp_time >> 32), static_cast<uint32_t>(report.ntp_time),
       report.timestamp, report.packet_count, report.payload_bytes});
  add_canonical_name(canonical_name);
}

RtcpWriter::RtcpWriter(uint32_t ssrc, std::string_view canonical_name) : ssrc_(ssrc) {
  add_packet(kReceiverReportType, 0, {ssrc_});
  add_canonical_name(canonical_name);
}

RtcpWriter& RtcpWriter::add_reception_report(const ReceptionReport& report) {
  constexpr uint32_t kMaxLostCount = 0x7fffff;
  return add_packet(
      kReceiverReportType, 1,
      {ssrc_, report.ssrc,
       uint32_t{report.loss_fraction} << 24 | std::min(report.lost_count, kMaxLostCount),
       report.highest_sequence, 0, report.sender_report_id, report.sender_report_delay});
}

RtcpWriter& RtcpWriter::add_nack(uint32_t media_ssrc, std::span<const uint16_t> sequences) {
  Bytes entries(4 * sequences.size());
  ByteWriter writer(entries);
  for (size_t index = 0; index < sequences.size();) {
    const uint16_t first = sequences[index++];
    uint16_t mask = 0;
    for (; index < sequences.size(); ++index) {
      const uint16_t bit = sequences[index] - first - 1;
      if (bit >= 16) break;
      mask |= 1 << bit;
    }
    writer.write(htobe16(first));
    writer.write(htobe16(mask));
  }
  return add_packet(kTransportLayerFeedbackType, kNackFormat, {ssrc_, media_ssrc},
                    writer.get_written());
}

RtcpWriter& RtcpWriter::add_transport_feedback(uint32_t media_ssrc,
                                               const TransportFeedback& feedback) {
  return add_packet(kTransportLayerFeedbackType, kTransportWideFormat, {ssrc_, media_ssrc},
                    encode_transport_feedback(feedback));
}

RtcpWriter& RtcpWriter::add_picture_loss(uint32_t media_ssrc) {
  return add_packet(kPayloadFeedbackType, kPictureLossFormat, {ssrc_, media_ssrc});
}

RtcpWriter& RtcpWriter::add_bit_rate(uint32_t media_ssrc, uint64_t bits_per_second) {
  const auto exponent = static_cast<uint32_t>(std::bit_width(bits_per_second >> kRembMantissaBits));
  const auto mantissa = static_cast<uint32_t>(bits_per_second >> exponent);
  constexpr uint32_t kOneSsrc = 1 << 24;
  return add_packet(
      kPayloadFeedbackType, kApplicationFormat,
      {ssrc_, 0, kRembIdentifier, kOneSsrc | exponent << kRembMantissaBits | mantissa, media_ssrc});
}

RtcpWriter& RtcpWriter::add_reference_time_reply(const ReferenceTime& reference, Duration delay) {
  constexpr uint32_t kWordCount = 3;
  return add_packet(kExtendedReportType, 0,
                    {ssrc_, kReferenceDelayBlock << 24 | kWordCount, reference.ssrc,
                     static_cast<uint32_t>(reference.ntp_time >> 16),
                     static_cast<uint32_t>(to_microseconds(delay) * 65536 / 1'000'000)});
}

RtcpWriter& RtcpWriter::add_goodbye() {
  return add_packet(kGoodbyeType, 1, {ssrc_});
}

RtcpWriter& RtcpWriter::add_packet(uint8_t type, uint8_t count,
                                   std::initializer_list<uint32_t> words, ByteView tail) {
  const size_t word_count = words.size() + (tail.size() + 3) / 4;
  const size_t size = 4 * (1 + word_count);
  if (datagram_.empty()) datagram_.reserve(kUsualDatagramSize);
  datagram_.resize(datagram_.size() + size);
  ByteWriter writer(MutableBytes(datagram_).last(size));
  writer.write<uint8_t>(kVersion2 | count);
  writer.write(type);
  writer.write(htobe16(word_count));
  for (const uint32_t word : words) writer.write(htobe32(word));
  writer.write_bytes(tail);
  return *this;
}

void RtcpWriter::add_canonical_name(std::string_view name) {
  name = name.substr(0, UINT8_MAX);
  std::string items{kCanonicalNameItem, static_cast<char>(name.size())};
  items.append(name).push_back('\0');
  add_packet(kSourceDescriptionType, 1, {ssrc_}, as_bytes(items));
}

}  // namespace listcast::rtp
