#include "bench/peer/webrtc_connection.h"

#include <fmt/core.h>

#include <cmath>
#include <regex>
#include <utility>

#include "io/clock.h"
#include "rtp/byte_order.h"
#include "rtp/header_extension.h"
#include "webrtc/stun.h"

namespace listcast::bench {
namespace {

// Chromium's intervals at these bit rates.
constexpr Duration kInitialCheckInterval = 50ms;
constexpr Duration kConsentInterval = 2500ms;
constexpr Duration kFeedbackInterval = 50ms;
constexpr Duration kReportInterval = 1s;
// About one second.
constexpr size_t kHistorySize = 200;

constexpr uint32_t kFeedbackSsrc = 1;
// Indexed by is_video. Retransmissions use the next SSRC.
constexpr std::array<uint32_t, 2> kSendSsrcs{10, 20};
constexpr uint8_t kRtxPayloadType = 97;
constexpr uint8_t kRedPayloadType = 63;
constexpr webrtc::ExtensionIds kExtensionIds{.mid = 4, .transport_sequence = 3, .audio_level = 1};
// Speech at -30 dBov (RFC 6464).
constexpr std::array<uint8_t, 1> kAudioLevel{0x80 | 30};
constexpr const char* kCanonicalName = "participant";
constexpr const char* kPassword = "passwordOfAllParticipants";
constexpr const char* kUsernameFragment = "participant";

const webrtc::DtlsContext& get_dtls_context() {
  static const webrtc::DtlsContext context;
  return context;
}

// Returns what the first group of `pattern` matches.
std::string find_value(const std::string& description, const char* pattern) {
  std::smatch match;
  if (std::regex_search(description, match, std::regex(pattern))) return match[1];
  throw std::runtime_error(fmt::format("nothing matches {:?} in {:?}", pattern, description));
}

}  // namespace

WebRtcConnection::WebRtcConnection(const TransportOptions& options)
    : options_(options),
      transport_(
          get_dtls_context(),
          [this](ByteView batch, size_t datagram_size) {
            options_.sink.send_datagram_batch(server_address_.value(), batch, datagram_size);
          },
          counters_, webrtc::DtlsRole::kClient) {}

std::string WebRtcConnection::create_offer(size_t sender_count) {
  while (senders_.size() < kSendSsrcs.size()) {
    const uint32_t ssrc = kSendSsrcs[senders_.size()];
    senders_.push_back({Packetizer(ssrc), {ssrc}});
  }
  webrtc::Offer offer;
  for (size_t index = 0; index < 2 * (1 + sender_count); ++index) {
    const bool is_video = index % 2 == 1;
    webrtc::PayloadFormat format{&get_codec(is_video), get_codec(is_video).payload_type};
    // As in a browser's offer. The audio that it sends has no redundancy.
    if (is_video) format.rtx_payload_type = kRtxPayloadType;
    if (!is_video && index >= senders_.size()) format.red_payload_type = kRedPayloadType;
    offer.sections.push_back({.media = is_video ? "video" : "audio",
                              .protocol = "UDP/TLS/RTP/SAVPF",
                              .mid = std::to_string(index),
                              .formats = {format},
                              .extension_ids = kExtensionIds});
    if (is_video) offer.sections.back().extension_ids.audio_level = 0;
  }
  return format_description(offer, senders_.size());
}

std::string WebRtcConnection::create_answer(const std::string& offer) {
  return format_description(apply_description(offer), 0);
}

// The description is a gateway's, apart from the roles and the candidates. The server learns the
// address from the ICE checks.
std::string WebRtcConnection::format_description(const webrtc::Offer& sections, size_t send_count) {
  std::vector<webrtc::SectionAnswer> directions(sections.sections.size(), {.is_receiving = true});
  for (size_t index = 0; index < send_count; ++index) {
    directions[index] = {.send_ssrc = kSendSsrcs[index], .stream_id = kCanonicalName};
  }
  const std::string text = webrtc::format_answer(
      sections, directions,
      {{}, kUsernameFragment, kPassword, get_dtls_context().get_fingerprint()},
      ++description_version_);
  static const std::regex kServerLines("a=(ice-lite|candidate.*|end-of-candidates)\r\n");
  static const std::regex kServerRole("a=setup:passive");
  return std::regex_replace(std::regex_replace(text, kServerLines, ""), kServerRole,
                            "a=setup:active");
}

webrtc::Offer WebRtcConnection::apply_description(const std::string& text) {
  webrtc::Offer description = webrtc::parse_offer(text);
  server_fingerprint_ = description.fingerprint;
  extension_ids_ = description.extension_ids;
  check_username_ = find_value(text, R"(a=ice-ufrag:(\S+))") + ":" + kUsernameFragment;
  server_password_ = find_value(text, R"(a=ice-pwd:(\S+))");
  std::string address = find_value(text, R"( udp \d+ ([\d.]+ \d+) typ host)");
  std::ranges::replace(address, ' ', ':');
  server_address_ = SocketAddress::parse(address);
  for (const webrtc::MediaSection& section : description.sections) {
    if (!section.can_send || section.formats.empty() || section.ssrcs.empty() ||
        receivers_by_ssrc_.contains(section.ssrcs.front())) {
      continue;
    }
    receivers_.emplace_back(section.formats.front(), 0, [this](ByteView datagram, PacketFlags) {
      if (const auto packet = rtp::parse_packet(datagram))
        options_.handle_packet(restore_packet(packet->payload));
      return true;
    });
    for (const uint32_t ssrc : section.ssrcs) receivers_by_ssrc_[ssrc] = &receivers_.back();
  }
  return description;
}

void WebRtcConnection::send_frame(Frame frame) {
  if (frame.is_video) frame.is_keyframe |= std::exchange(needs_keyframe_, false);
  Sender& sender = senders_.at(frame.is_video);
  for (const rtp::Packet& packet : sender.packetizer.packetize_frame(frame)) {
    send_packet(packet, frame.is_video);
    sender.report.timestamp = packet.timestamp;
    ++sender.report.packet_count;
    sender.report.payload_bytes += packet.payload.size();
    if (frame.is_video) history_.push_back(rtp::encode_packet(packet));
    if (history_.size() > kHistorySize) history_.pop_front();
  }
  const Duration time = io::read_wall_clock().time_since_epoch();
  sender.report.ntp_time = static_cast<uint64_t>(std::ldexp(to_seconds(time), 32));
  transport_.flush_batch();
}

void WebRtcConnection::send_packet(rtp::Packet packet, bool is_video) {
  const auto sequence = std::bit_cast<std::array<uint8_t, 2>>(htobe16(++transport_sequence_));
  rtp::ExtensionWriter extension;
  extension.add_element(extension_ids_.transport_sequence, sequence);
  extension.add_element(extension_ids_.mid, as_bytes(kSendMids[is_video]));
  if (!is_video) extension.add_element(extension_ids_.audio_level, kAudioLevel);
  packet.extension = extension.get_extension();
  transport_.send_packet(rtp::encode_packet(packet));
}

void WebRtcConnection::retransmit_packet(uint16_t sequence) {
  for (const Bytes& datagram : history_) {
    std::optional<rtp::Packet> packet = rtp::parse_packet(datagram);
    if (!packet || packet->sequence != sequence) continue;
    Bytes payload{static_cast<uint8_t>(sequence >> 8), static_cast<uint8_t>(sequence)};
    payload.insert(payload.end(), packet->payload.begin(), packet->payload.end());
    packet->payload = payload;
    packet->payload_type = kRtxPayloadType;
    packet->sequence = ++rtx_sequence_;
    ++packet->ssrc;
    send_packet(*packet, true);
  }
}

void WebRtcConnection::handle_datagram(TimePoint now, const ReceivedBatch& batch,
                                       ByteView datagram) {
  if (batch.source != server_address_ || datagram.empty()) return;
  if (webrtc::is_stun(datagram)) {
    constexpr uint16_t kBindingSuccessResponse = 0x0101;
    has_check_response_ |= ByteReader(datagram).read<uint16_t>() == kBindingSuccessResponse;
    // Janus sends checks although it is ICE-lite.
    if (const auto request = webrtc::BindingRequest::parse(datagram))
      options_.sink.send_datagram(batch.source, request->encode_response(batch.source, kPassword));
    return;
  }
  const ByteView plaintext = transport_.handle_datagram(datagram, server_fingerprint_);
  if (const auto content = rtp::parse_rtcp(plaintext)) {
    handle_rtcp(now, *content);
  } else if (const auto packet = rtp::parse_packet(plaintext)) {
    handle_rtp(now, now - batch.read_delay, *packet);
  }
}

void WebRtcConnection::handle_rtp(TimePoint now, TimePoint arrival_time,
                                  const rtp::Packet& packet) {
  ByteReader sequence(
      rtp::find_extension_element(packet.extension, extension_ids_.transport_sequence));
  if (sequence.get_remaining_size() >= sizeof(uint16_t)) {
    last_received_ssrc_ = packet.ssrc;
    arrivals_.add_packet(arrival_time, rtp::read_big_endian_16(sequence));
    if (arrivals_.is_half_full()) send_feedback();
  }
  const auto receiver = receivers_by_ssrc_.find(packet.ssrc);
  if (receiver == receivers_by_ssrc_.end()) return;
  receiver->second->handle_packet(now, packet);
  request_time_ = std::min(request_time_, receiver->second->get_next_deadline());
}

void WebRtcConnection::handle_rtcp(TimePoint now, const rtp::RtcpContent& content) {
  if (content.sender_report && receivers_by_ssrc_.contains(content.sender_report->ssrc)) {
    receivers_by_ssrc_[content.sender_report->ssrc]->handle_sender_report(now,
                                                                          *content.sender_report);
  }
  needs_keyframe_ |= !content.keyframe_request_ssrcs.empty();
  for (const auto& [ssrc, sequence] : content.missing_packets) {
    if (ssrc == kSendSsrcs[1]) retransmit_packet(sequence);
  }
}

void WebRtcConnection::run_timers(TimePoint now) {
  if (!server_address_) return;
  if (now >= check_time_) {
    check_time_ = now + (is_connected() ? kConsentInterval : kInitialCheckInterval);
    options_.sink.send_datagram(*server_address_, webrtc::encode_binding_request(
                                                      check_username_, server_password_, random_));
  }
  if (has_check_response_) transport_.handle_timeout();
  if (now >= feedback_time_) {
    // As in a browser, the jitter keeps the participants out of phase.
    feedback_time_ =
        now + random_.draw_duration(kFeedbackInterval * 9 / 10, kFeedbackInterval * 11 / 10);
    send_feedback();
  }
  if (now >= request_time_) send_requests(now);
  if (now >= report_time_) send_reports(now);
  transport_.flush_batch();
}

void WebRtcConnection::send_feedback() {
  if (arrivals_.is_empty()) return;
  transport_.send_packet(rtp::RtcpWriter(kFeedbackSsrc, kCanonicalName)
                             .add_transport_feedback(last_received_ssrc_, arrivals_.take_feedback())
                             .get_datagram());
}

void WebRtcConnection::send_requests(TimePoint now) {
  request_time_ = kNever;
  for (webrtc::ReceiveStream& receiver : receivers_) {
    rtp::RtcpWriter writer(kFeedbackSsrc, kCanonicalName);
    const size_t empty_size = writer.get_datagram().size();
    receiver.handle_timeout(now, writer);
    request_time_ = std::min(request_time_, receiver.get_next_deadline());
    if (writer.get_datagram().size() > empty_size) transport_.send_packet(writer.get_datagram());
  }
}

void WebRtcConnection::send_reports(TimePoint now) {
  // RFC 3550, section 6.3.1.
  report_time_ = now + random_.draw_duration(kReportInterval / 2, kReportInterval * 3 / 2);
  for (const Sender& sender : senders_) {
    if (sender.report.packet_count > 0)
      transport_.send_packet(rtp::RtcpWriter(sender.report, kCanonicalName).get_datagram());
  }
  // Chromium reports on each stream in a datagram of its own.
  for (webrtc::ReceiveStream& receiver : receivers_) {
    rtp::RtcpWriter writer(kFeedbackSsrc, kCanonicalName);
    receiver.add_reception_report(now, writer);
    transport_.send_packet(writer.get_datagram());
  }
}

}  // namespace listcast::bench
