// RTCP compound packets (RFC 3550, section 6) and their feedback messages (RFC 4585 and 5104).
#pragma once

#include <optional>

#include "base/bytes.h"
#include "rtp/transport_feedback.h"

namespace listcast::rtp {

// The first two bits of RTP and RTCP packets.
inline constexpr uint8_t kVersionMask = 0xc0;
inline constexpr uint8_t kVersion2 = 0x80;

struct SenderReport {
  uint32_t ssrc = 0;
  uint64_t ntp_time = 0;
  uint32_t timestamp = 0;
  uint32_t packet_count = 0;
  uint32_t payload_bytes = 0;

  friend bool operator==(const SenderReport&, const SenderReport&) = default;
};

// A report block, without a jitter estimate.
struct ReceptionReport {
  uint32_t ssrc = 0;
  uint8_t loss_fraction = 0;
  uint32_t lost_count = 0;
  uint32_t highest_sequence = 0;
  // The middle bits of the last sender report's NTP time, and the time since in 1/65536 s.
  uint32_t sender_report_id = 0;
  uint32_t sender_report_delay = 0;
};

// With it, an endpoint that sends no media asks for its round-trip time (RFC 3611, section 4.4).
struct ReferenceTime {
  uint32_t ssrc = 0;
  uint64_t ntp_time = 0;
};

struct RtcpContent {
  std::optional<ReferenceTime> reference_time;
  std::optional<SenderReport> sender_report;
  std::vector<ReceptionReport> reception_reports;
  // A receiver estimated maximum bit rate (REMB), in bits per second.
  std::optional<uint64_t> bit_rate;
  // The streams that a picture loss indication or a full intra request names.
  std::vector<uint32_t> keyframe_request_ssrcs;
  // The SSRC and sequence number of each packet that a generic NACK names.
  std::vector<std::pair<uint32_t, uint16_t>> missing_packets;
  std::vector<TransportFeedback> transport_feedback;
};

// Returns nothing unless `datagram` consists of whole RTCP packets.
std::optional<RtcpContent> parse_rtcp(ByteView datagram);
// Returns about how many packets `datagram` can report on, also if it is malformed. The time of
// parse_rtcp is proportional to that, and the time of this function only to the size.
size_t estimate_rtcp_work(ByteView datagram);

// Whether the first packet of `datagram` is a generic NACK. SRTCP leaves its header unencrypted.
bool starts_with_nack(ByteView datagram);

// Builds a compound packet, which starts with a report and the canonical name of its sender.
class RtcpWriter {
 public:
  // Both use the first 255 bytes of `canonical_name`.
  RtcpWriter(const SenderReport& report, std::string_view canonical_name);
  RtcpWriter(uint32_t ssrc, std::string_view canonical_name);

  RtcpWriter& add_reception_report(const ReceptionReport& report);
  // `sequences` ascend.
  RtcpWriter& add_nack(uint32_t media_ssrc, std::span<const uint16_t> sequences);
  RtcpWriter& add_transport_feedback(uint32_t media_ssrc, const TransportFeedback& feedback);
  RtcpWriter& add_picture_loss(uint32_t media_ssrc);
  // A receiver estimated maximum bit rate (REMB).
  RtcpWriter& add_bit_rate(uint32_t media_ssrc, uint64_t bits_per_second);
  // `delay` is since the arrival of `reference`.
  RtcpWriter& add_reference_time_reply(const ReferenceTime& reference, Duration delay);
  RtcpWriter& add_goodbye();

  const Bytes& get_datagram() const { return datagram_; }

 private:
  // Appends `words`, then `tail` with zeros up to a multiple of 4 bytes.
  RtcpWriter& add_packet(uint8_t type, uint8_t count, std::initializer_list<uint32_t> words,
                         ByteView tail = {});
  void add_canonical_name(std::string_view name);

  uint32_t ssrc_;
  Bytes datagram_;
};

}  // namespace listcast::rtp
