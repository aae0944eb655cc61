#include "lab/browser/peer_connection.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>

#include "rtp/byte_order.h"
#include "rtp/header_extension.h"
#include "webrtc/stun.h"

namespace listcast::browser {
namespace {

// Chromium's intervals at these bit rates.
constexpr Duration kInitialCheckInterval = 50ms;
constexpr Duration kConsentInterval = 2500ms;
constexpr Duration kFeedbackInterval = 50ms;
constexpr Duration kReportInterval = 1s;
// About one second.
constexpr size_t kHistorySize = 200;
constexpr size_t kMaxPendingCheckCount = 64;
constexpr size_t kMaxRedPayloadSize = 1200;
constexpr uint32_t kFeedbackSsrc = 1;
constexpr uint32_t kVideoSsrcOffset = 10;
constexpr uint8_t kRtxPayloadType = 97;
constexpr uint8_t kRedPayloadType = 63;
// Speech at -30 dBov (RFC 6464).
constexpr std::array<uint8_t, 1> kAudioLevel{0x80 | 30};
constexpr const char* kCanonicalName = "participant";
constexpr const char* kPassword = "passwordOfAllParticipants";
constexpr const char* kUsernameFragment = "participant";

const webrtc::DtlsContext& get_dtls_context() {
  static const webrtc::DtlsContext context;
  return context;
}

std::vector<std::string> split_lines(const std::string& description) {
  return absl::StrSplit(description, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
}

std::string find_attribute(const std::vector<std::string>& lines, std::string_view prefix) {
  for (const std::string& line : lines) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  throw webrtc::SdpError(fmt::format("the description has no line {:?}", prefix));
}

// RFC 8839, section 5.1.
SocketAddress find_udp_candidate(const std::vector<std::string>& lines) {
  for (const std::string& line : lines) {
    if (!line.starts_with("a=candidate:")) continue;
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 6 || fields[2] != "udp") continue;
    if (const auto address = SocketAddress::parse(fields[4] + ':' + fields[5])) return *address;
  }
  throw webrtc::SdpError("the description has no IPv4 UDP candidate");
}

// RFC 8489, section 5.
Bytes read_transaction_id(ByteView message) {
  ByteReader reader(message);
  reader.read<uint64_t>();
  const ByteView id = reader.read_bytes(12);
  return {id.begin(), id.end()};
}

}  // namespace

PeerConnection::PeerConnection(DatagramSink& sink, MediaListener& listener, Random& random,
                               uint32_t audio_ssrc)
    : sink_(sink),
      listener_(listener),
      random_(random),
      transport_(
          get_dtls_context(),
          [this](ByteView batch, size_t datagram_size) {
            activity_.has_sent = true;
            sink_.send_datagram_batch(server_address_.value(), batch, datagram_size);
          },
          counters_, webrtc::DtlsRole::kClient),
      senders_{
          {{Packetizer(audio_ssrc, random), {audio_ssrc}},
           {Packetizer(audio_ssrc + kVideoSsrcOffset, random), {audio_ssrc + kVideoSsrcOffset}}}} {}

std::string PeerConnection::create_offer(std::span<const TrackKind> receive_kinds) {
  std::vector<TrackKind> kinds{TrackKind::kAudio, TrackKind::kVideo};
  kinds.insert(kinds.end(), receive_kinds.begin(), receive_kinds.end());
  webrtc::Offer offer;
  for (const TrackKind kind : kinds) {
    const bool is_video = kind == TrackKind::kVideo;
    webrtc::PayloadFormat format{&get_codec(is_video), get_codec(is_video).payload_type};
    if (is_video) format.rtx_payload_type = kRtxPayloadType;
    if (!is_video) format.red_payload_type = kRedPayloadType;
    offer.sections.push_back({.media = is_video ? "video" : "audio",
                              .protocol = "UDP/TLS/RTP/SAVPF",
                              .mid = std::to_string(offer.sections.size()),
                              .formats = {format},
                              .extension_ids = kExtensionIds});
    if (is_video) offer.sections.back().extension_ids.audio_level = 0;
  }
  return format_description(offer, senders_.size());
}

std::string PeerConnection::create_answer(const std::string& offer) {
  return format_description(apply_description(offer), 0);
}

// The description is a gateway's, apart from the roles and the candidates. The server learns the
// address from the ICE checks.
std::string PeerConnection::format_description(const webrtc::Offer& sections, size_t send_count) {
  std::vector<webrtc::SectionAnswer> directions(sections.sections.size(), {.is_receiving = true});
  for (size_t index = 0; index < send_count; ++index) {
    directions[index] = {.send_ssrc = senders_[index].report.ssrc, .stream_id = kCanonicalName};
  }
  std::string text;
  for (const std::string& line : split_lines(webrtc::format_answer(
           sections, directions,
           {{}, kUsernameFragment, kPassword, get_dtls_context().get_fingerprint()},
           ++description_version_))) {
    if (line == "a=ice-lite" || line == "a=end-of-candidates" || line.starts_with("a=candidate:")) {
      continue;
    }
    text += line == "a=setup:passive" ? "a=setup:active" : line;
    text += "\r\n";
  }
  return text;
}

webrtc::Offer PeerConnection::apply_description(const std::string& text) {
  webrtc::Offer description = webrtc::parse_offer(text);
  const std::vector<std::string> lines = split_lines(text);
  server_fingerprint_ = description.fingerprint;
  extension_ids_ = description.extension_ids;
  check_username_ = find_attribute(lines, "a=ice-ufrag:") + ":" + kUsernameFragment;
  server_password_ = find_attribute(lines, "a=ice-pwd:");
  server_address_ = find_udp_candidate(lines);
  std::map<std::string, JitterBuffer> previous_receivers = std::exchange(receivers_, {});
  receivers_by_ssrc_.clear();
  for (const webrtc::MediaSection& section : description.sections) {
    if (section.formats.empty()) continue;
    if (section.mid == kSendMids[0]) red_payload_type_ = section.formats.front().red_payload_type;
    if (!section.can_send || section.ssrcs.empty()) continue;
    auto previous = previous_receivers.extract(section.mid);
    if (previous && previous.mapped().get_ssrc() == section.ssrcs.front()) {
      receivers_.insert(std::move(previous));
    } else {
      receivers_.try_emplace(section.mid, section.formats.front(), section.ssrcs.front(),
                             [this, mid = section.mid](ReceivedPacket packet) {
                               packet.mid = mid;
                               listener_.handle_packet(packet);
                             });
    }
    for (const uint32_t ssrc : section.ssrcs)
      receivers_by_ssrc_[ssrc] = &receivers_.at(section.mid);
  }
  return description;
}

void PeerConnection::stop_receiver(const std::string& mid) {
  const auto node = receivers_.extract(mid);
  if (node)
    absl::erase_if(receivers_by_ssrc_,
                   [&](const auto& entry) { return entry.second == &node.mapped(); });
}

JitterBuffer* PeerConnection::find_receiver(uint32_t ssrc) {
  const auto entry = receivers_by_ssrc_.find(ssrc);
  return entry == receivers_by_ssrc_.end() ? nullptr : entry->second;
}

bool PeerConnection::send_media(TimePoint now, const MediaPacket& media) {
  if (!can_send(media.is_video, media.is_keyframe && media.is_start_of_frame)) {
    if (is_connected()) listener_.handle_video_start();
    return false;
  }
  has_sent_keyframe_ |= media.is_video;
  Sender& sender = senders_[media.is_video];
  rtp::Packet packet = sender.packetizer.packetize_media(now, media);
  sender.report.ntp_time =
      static_cast<uint64_t>(std::ldexp(to_seconds(now.time_since_epoch()), 32));
  sender.report.timestamp = packet.timestamp;
  ++sender.report.packet_count;
  sender.report.payload_bytes += packet.payload.size();
  Bytes red_payload;
  if (media.is_video) {
    if (history_.size() == kHistorySize) history_.pop_front();
    history_.push_back(rtp::encode_packet(packet));
  } else if (red_payload_type_) {
    // Chromium adds one earlier frame.
    red_payload = red_encoder_.encode_payload(packet, 1, kMaxRedPayloadSize);
    red_encoder_.add_packet(packet);
    if (!red_payload.empty()) {
      packet.payload_type = *red_payload_type_;
      packet.payload = red_payload;
    }
  }
  send_packet(packet, media.is_video);
  return true;
}

void PeerConnection::send_packet(rtp::Packet packet, bool is_video) {
  activity_.has_sent_media = true;
  const auto sequence = std::bit_cast<std::array<uint8_t, 2>>(htobe16(++transport_sequence_));
  rtp::ExtensionWriter extension;
  extension.add_element(extension_ids_.transport_sequence, sequence);
  extension.add_element(extension_ids_.mid, as_bytes(kSendMids[is_video]));
  if (!is_video) extension.add_element(extension_ids_.audio_level, kAudioLevel);
  packet.extension = extension.get_extension();
  transport_.send_packet(rtp::encode_packet(packet));
}

void PeerConnection::retransmit_packet(uint16_t sequence) {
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

void PeerConnection::handle_datagram(TimePoint now, TimePoint arrival_time,
                                     const SocketAddress& source, ByteView datagram) {
  if (source != server_address_ || datagram.empty()) return;
  if (webrtc::is_stun(datagram)) return handle_stun(now, source, datagram);
  activity_.has_received = true;
  webrtc::SrtpTransport::InboundBuffer buffer;
  const ByteView plaintext = transport_.handle_datagram(datagram, server_fingerprint_, buffer);
  if (const auto content = rtp::parse_rtcp(plaintext)) {
    handle_rtcp(now, *content);
    if (content->bit_rate) listener_.handle_target_bit_rate(*content->bit_rate);
  } else if (const auto packet = rtp::parse_packet(plaintext)) {
    handle_rtp(now, arrival_time, *packet);
  }
}

void PeerConnection::handle_stun(TimePoint now, const SocketAddress& source, ByteView datagram) {
  // Janus sends checks although it is ICE-lite.
  if (const auto request = webrtc::BindingRequest::parse(datagram)) {
    return sink_.send_datagram(source, request->encode_response(source, kPassword));
  }
  constexpr uint16_t kBindingSuccessResponse = 0x0101;
  const auto check =
      std::ranges::find(pending_checks_, read_transaction_id(datagram), &Check::transaction_id);
  if (check == pending_checks_.end() ||
      ByteReader(datagram).read<uint16_t>() != kBindingSuccessResponse) {
    return;
  }
  round_trip_time_ = now - check->send_time;
  pending_checks_.erase(pending_checks_.begin(), std::next(check));
  // It starts the DTLS handshake.
  transport_.handle_timeout();
}

void PeerConnection::handle_rtp(TimePoint now, TimePoint arrival_time, const rtp::Packet& packet) {
  ByteReader sequence(
      rtp::find_extension_element(packet.extension, extension_ids_.transport_sequence));
  if (sequence.get_remaining_size() >= sizeof(uint16_t)) {
    last_received_ssrc_ = packet.ssrc;
    arrivals_.add_packet(arrival_time, rtp::read_big_endian_16(sequence));
    if (arrivals_.is_half_full()) send_feedback();
    // As in a browser, the jitter keeps the participants out of phase.
    if (feedback_time_ == kNever) {
      feedback_time_ =
          now + random_.draw_duration(kFeedbackInterval * 9 / 10, kFeedbackInterval * 11 / 10);
    }
  }
  JitterBuffer* receiver = find_receiver(packet.ssrc);
  if (receiver == nullptr) return;
  receiver->handle_packet(now, packet);
  request_time_ = std::min(request_time_, receiver->get_next_deadline());
}

void PeerConnection::handle_rtcp(TimePoint now, const rtp::RtcpContent& content) {
  if (const auto& report = content.sender_report) {
    JitterBuffer* receiver = find_receiver(report->ssrc);
    if (receiver != nullptr) receiver->handle_sender_report(now, *report);
  }
  if (!content.keyframe_request_ssrcs.empty()) listener_.handle_keyframe_request();
  for (const auto& [ssrc, sequence] : content.missing_packets) {
    if (ssrc == senders_[1].report.ssrc) retransmit_packet(sequence);
  }
}

void PeerConnection::handle_timeout(TimePoint now) {
  if (!server_address_) return;
  if (now >= check_time_) send_check(now, *server_address_);
  if (now >= feedback_time_) send_feedback();
  if (now >= request_time_) send_requests(now);
  if (now >= report_time_) send_reports(now);
}

TimePoint PeerConnection::get_next_deadline() const {
  if (!server_address_) return kNever;
  return std::min({check_time_, feedback_time_, request_time_, report_time_});
}

void PeerConnection::send_check(TimePoint now, const SocketAddress& destination) {
  check_time_ = now + (is_connected() ? kConsentInterval : kInitialCheckInterval);
  const Bytes request = webrtc::encode_binding_request(check_username_, server_password_, random_);
  if (pending_checks_.size() == kMaxPendingCheckCount) pending_checks_.pop_front();
  pending_checks_.push_back({read_transaction_id(request), now});
  sink_.send_datagram(destination, request);
  // It repeats the last flight of the DTLS handshake, if that is due.
  if (round_trip_time_) transport_.handle_timeout();
}

void PeerConnection::send_feedback() {
  feedback_time_ = kNever;
  while (!arrivals_.is_empty()) {
    transport_.send_packet(
        rtp::RtcpWriter(kFeedbackSsrc, kCanonicalName)
            .add_transport_feedback(last_received_ssrc_, arrivals_.take_feedback())
            .get_datagram());
  }
}

void PeerConnection::send_requests(TimePoint now) {
  request_time_ = kNever;
  for (auto& [mid, receiver] : receivers_) {
    if (now >= receiver.get_next_deadline()) {
      rtp::RtcpWriter writer(kFeedbackSsrc, kCanonicalName);
      const size_t empty_size = writer.get_datagram().size();
      receiver.handle_timeout(now, round_trip_time_.value_or(0s), writer);
      if (writer.get_datagram().size() > empty_size) transport_.send_packet(writer.get_datagram());
    }
    request_time_ = std::min(request_time_, receiver.get_next_deadline());
  }
}

void PeerConnection::send_reports(TimePoint now) {
  // RFC 3550, section 6.3.1.
  report_time_ = now + random_.draw_duration(kReportInterval / 2, kReportInterval * 3 / 2);
  for (const Sender& sender : senders_) {
    if (sender.report.packet_count > 0)
      transport_.send_packet(rtp::RtcpWriter(sender.report, kCanonicalName).get_datagram());
  }
  // Chromium reports on each stream in a datagram of its own.
  for (auto& [mid, receiver] : receivers_) {
    const std::optional<rtp::ReceptionReport> report = receiver.take_reception_report(now);
    if (!report) continue;
    transport_.send_packet(rtp::RtcpWriter(kFeedbackSsrc, kCanonicalName)
                               .add_reception_report(*report)
                               .get_datagram());
  }
}

}  // namespace listcast::browser
